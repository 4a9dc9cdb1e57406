import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.openapitools.client.ApiClient;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.*;

/** Submits final.json and conflict.json with the generated client. The argument is the API's URL. */
public class CheckJavaClient {
    private static final long WAIT_MS = 60_000;

    private static void assertEquals(Object expected, Object actual) {
        if (!Objects.equals(expected, actual)) {
            throw new AssertionError("expected " + expected + ", got " + actual);
        }
    }

    public static void main(String[] arguments) throws Exception {
        ApiClient client = new ApiClient();
        client.updateBaseUri(arguments[0]);
        client.setRequestInterceptor(request -> request.header("Authorization", "Bearer " + System.getenv("TOKEN")));
        DefaultApi api = new DefaultApi(client);
        BatchJson batch = client.getObjectMapper().readValue(new File("final.json"), BatchJson.class);
        BatchJson other = client.getObjectMapper().readValue(new File("conflict.json"), BatchJson.class);

        BatchResponse status = api.getBatch(batch.getParticipant(), batch.getBatchId(), null, null, null, null);
        assertEquals(UnknownBatchResponse.class, status.getActualInstance().getClass());
        FinalBatchResponse result = api.submitBatch(batch, WAIT_MS, true).getFinalBatchResponse();
        assertEquals(List.of(Outcome.SETTLED, Outcome.INSUFFICIENT_FUNDS), result.getOutcomes());
        assertEquals(result.getDigest(), api.submitBatch(other, WAIT_MS, null).getConflictBatchResponse().getDigest());

        TransferJson transfer = batch.getTransfers().get(0);
        FeedPage page = api.getFeedPage(result.getHeight() + ":0", null, transfer.getPayer(), null, null, null, null, null, transfer.getReference(), null);
        assertEquals(transfer.getReference(), page.getEntries().get(0).getReference());
        assertEquals(batch.getParticipant(), api.getAccount(transfer.getPayer(), null).getOwner());
        assertEquals("1255", api.getStatement(transfer.getPayer(), null, null, null, null, null, null, null).getTotalDebits());
        BlockResponse block = api.getBlock(result.getHeight().toString(), true, null, null);
        assertEquals(batch.getBatchId(), block.getBatches().get(0).getBatch().getBatchId());
        assertEquals(true, api.getStatus(null).getIsVoting());

        BatchClaimRequest claim = new BatchClaimRequest()
                .kind(BatchClaimRequest.KindEnum.BATCH)
                .participant(batch.getParticipant())
                .batchId(batch.getBatchId());
        File proof = api.buildBundleProof(new BundleRequest().addClaimsItem(new ClaimRequest(claim)), null, null, null);
        Files.move(proof.toPath(), Path.of("java-proof.bin"));
    }
}
