import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.*;
import java.net.URI;
import java.net.http.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.security.*;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.util.*;
import java.util.regex.Pattern;

/** Pays over HTTP with the standard library of Java 24 or later. docs/participants/http-payments.md explains it. */
public class Pay {
    private static final String USAGE = """
            Usage: java Pay.java generate-key KEY_FILE
                   java Pay.java sign BATCH_FILE KEY_FILE NETWORK_ID PARTICIPANT PAYER PAYEE AMOUNT UETR
                   java Pay.java submit BATCH_FILE URL TOKEN_FILE""";

    record Transfer(int payer, int payee, long amount, UUID reference) {}

    /** Returns a UUID of version 7, whose time determines when the batch is valid. */
    static UUID generateBatchId() {
        UUID random = UUID.randomUUID();
        long high = System.currentTimeMillis() << 16 | 0x7000 | random.getMostSignificantBits() & 0xfff;
        return new UUID(high, random.getLeastSignificantBits());
    }

    static void writeVarint(DataOutputStream output, long value) throws IOException {
        for (; value >>> 7 != 0; value >>>= 7) output.writeByte((int) value | 0x80);
        output.writeByte((int) value);
    }

    static void writeUuid(DataOutputStream output, UUID value) throws IOException {
        output.writeLong(value.getMostSignificantBits());
        output.writeLong(value.getLeastSignificantBits());
    }

    static byte[] signBatch(PrivateKey key, byte[] networkId, int participant, List<Transfer> transfers)
            throws IOException, GeneralSecurityException {
        var bytes = new ByteArrayOutputStream();
        var output = new DataOutputStream(bytes);
        output.writeInt(participant);
        writeUuid(output, generateBatchId());
        output.writeByte(0); // The content is a list of transfers.
        writeVarint(output, transfers.size());
        for (Transfer transfer : transfers) {
            writeVarint(output, Integer.toUnsignedLong(transfer.payer()));
            writeVarint(output, Integer.toUnsignedLong(transfer.payee()));
            writeVarint(output, transfer.amount());
            output.writeByte(1); // A reference follows.
            writeUuid(output, transfer.reference());
        }

        var digest = MessageDigest.getInstance("SHA-256");
        digest.update("SM1:BODY".getBytes(US_ASCII));
        var signer = Signature.getInstance("ML-DSA-44");
        signer.initSign(key);
        signer.update("SM1:BTCH".getBytes(US_ASCII));
        signer.update(networkId);
        signer.update(digest.digest(bytes.toByteArray()));
        byte[] signature = signer.sign();
        writeVarint(output, signature.length);
        output.write(signature);
        return bytes.toByteArray();
    }

    /** Returns the exit code that docs/participants/http-payments.md lists for the validator's answer. */
    static int submitBatch(byte[] batch, String url, String token) throws InterruptedException {
        var request = HttpRequest.newBuilder(URI.create(url + "/v1/batches?wait_ms=30000"))
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/octet-stream")
                .timeout(Duration.ofSeconds(40))
                .POST(HttpRequest.BodyPublishers.ofByteArray(batch))
                .build();
        try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            String body = client.send(request, HttpResponse.BodyHandlers.ofString()).body();
            System.out.println(body);
            return switch (findFirstValue(body, "status")) {
                case "final" -> findFirstValue(body, "outcomes").equals("settled") ? 0 : 3;
                case "expired" -> 6;
                case "conflict" -> 1;
                default -> 4;
            };
        } catch (IOException error) {
            System.err.println("The outcome is unknown; submit the same file again: " + error);
            return 4;
        }
    }

    /** The standard library has no JSON parser. These fields contain only fixed words. */
    static String findFirstValue(String json, String field) {
        var matcher = Pattern.compile("\"" + field + "\":\\[?\"(\\w+)\"").matcher(json);
        return matcher.find() ? matcher.group(1) : "";
    }

    /** Atomically and durably creates a file that only its owner can read. Fails if it exists. */
    static void createFile(Path path, byte[] contents) throws IOException {
        Path directory = path.toAbsolutePath().getParent();
        Path temporaryFile = Files.createTempFile(directory, null, null);
        try (var channel = FileChannel.open(directory)) {
            Files.createLink(path, Files.write(temporaryFile, contents, SYNC));
            channel.force(true);
        } finally {
            Files.delete(temporaryFile);
        }
    }

    public static void main(String[] arguments) throws Exception {
        switch (arguments.length == 0 ? "" : arguments[0] + "/" + (arguments.length - 1)) {
            case "generate-key/1" -> {
                KeyPair pair = KeyPairGenerator.getInstance("ML-DSA-44").generateKeyPair();
                createFile(Path.of(arguments[1]), pair.getPrivate().getEncoded());
                String text = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(pair.getPublic().getEncoded());
                System.out.println("-----BEGIN PUBLIC KEY-----\n" + text + "\n-----END PUBLIC KEY-----");
            }
            case "sign/8" -> {
                var encoding = new PKCS8EncodedKeySpec(Files.readAllBytes(Path.of(arguments[2])));
                PrivateKey key = KeyFactory.getInstance("ML-DSA").generatePrivate(encoding);
                byte[] networkId = HexFormat.of().parseHex(arguments[3]);
                int participant = Integer.parseUnsignedInt(arguments[4]);
                var transfer = new Transfer(
                        Integer.parseUnsignedInt(arguments[5]),
                        Integer.parseUnsignedInt(arguments[6]),
                        Long.parseUnsignedLong(arguments[7]),
                        UUID.fromString(arguments[8]));
                createFile(Path.of(arguments[1]), signBatch(key, networkId, participant, List.of(transfer)));
            }
            case "submit/3" -> {
                String token = Files.readString(Path.of(arguments[3])).strip();
                System.exit(submitBatch(Files.readAllBytes(Path.of(arguments[1])), arguments[2], token));
            }
            default -> {
                System.err.println(USAGE);
                System.exit(2);
            }
        }
    }
}
