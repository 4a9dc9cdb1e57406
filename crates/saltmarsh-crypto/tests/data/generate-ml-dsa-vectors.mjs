// Prints ml-dsa-vectors.jsonl. Requires @noble/post-quantum 0.8.2.
import { ml_dsa44 } from "@noble/post-quantum/ml-dsa.js";

const encodeHex = (bytes) => Buffer.from(bytes).toString("hex");
const { publicKey, secretKey } = ml_dsa44.keygen(new Uint8Array(32).fill(7));

function printVector(name, message, signature) {
  console.log(
    JSON.stringify({
      case: name,
      valid: ml_dsa44.verify(signature, message, publicKey),
      public_key: encodeHex(publicKey),
      message: encodeHex(message),
      signature: encodeHex(signature),
    }),
  );
}

for (const length of [0, 200]) {
  const message = Uint8Array.from({ length }, (_, index) => index);
  const signMessage = (context) =>
    ml_dsa44.sign(message, secretKey, { context, extraEntropy: false });
  const signature = signMessage(new Uint8Array());
  printVector("empty_context", message, signature);
  printVector("nonempty_context", message, signMessage(Uint8Array.of(1)));

  // The signature ends with 80 hint indices and 4 cumulative counts. Repeat the first index.
  const hints = signature.subarray(-84);
  hints.copyWithin(1, 0, 79);
  for (let index = 80; index < 84; index++) hints[index]++;
  printVector("repeated_hint_index", message, signature);
}
