// Prints falcon-1024-vectors.jsonl. Requires @noble/post-quantum 0.8.2.
import { falcon1024, falcon1024padded } from "@noble/post-quantum/falcon.js";

const encodeHex = (bytes) => Buffer.from(bytes).toString("hex");
const { publicKey, secretKey } = falcon1024padded.keygen(new Uint8Array(48).fill(7));

function printVector(name, message, signature) {
  console.log(
    JSON.stringify({
      case: name,
      valid: signature.length === 1280 && falcon1024padded.verify(signature, message, publicKey),
      public_key: encodeHex(publicKey),
      message: encodeHex(message),
      signature: encodeHex(signature),
    }),
  );
}

for (const length of [0, 200]) {
  const message = Uint8Array.from({ length }, (_, index) => index);
  const signature = falcon1024padded.sign(message, secretKey);
  printVector("padded", message, signature);
  printVector("other_message", Uint8Array.of(1), signature);
  printVector("nonzero_padding", message, signature.with(-1, 1));
  printVector("unpadded", message, falcon1024.sign(message, secretKey));
}
