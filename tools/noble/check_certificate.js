// Checks the signatures of a proof's certificate with @noble/post-quantum, which shows that votes
// are standard Falcon-512 or ML-DSA-44 signatures. It checks neither the header nor the claims.
// The offsets follow sections 4 to 6 of docs/proof-format.md.

import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import console from "node:console";
import { readFileSync } from "node:fs";
import process from "node:process";

import { falcon512padded } from "@noble/post-quantum/falcon.js";
import { ml_dsa44 } from "@noble/post-quantum/ml-dsa.js";

const PREAMBLE = "SALTPROF\x01";
const VOTE_OFFSET = PREAMBLE.length + 313;
const SCHEME_OFFSET = VOTE_OFFSET + 49;
const BITMAP_OFFSET = SCHEME_OFFSET + 2; // The bitmap's length is below 128, so it takes one byte.
const FINALIZE = 2;
const SCHEMES = new Map([
  [1, { name: "falcon-512", signatureSize: 666, algorithm: falcon512padded }],
  [2, { name: "ml-dsa-44", signatureSize: 2420, algorithm: ml_dsa44 }],
]);

/** Returns a summary if a quorum of `validatorSet` signed the vote in `proof`; throws otherwise. */
function checkCertificate(proof, validatorSet) {
  assert(proof.toString("latin1", 0, PREAMBLE.length) === PREAMBLE, "not a version 1 proof");
  const vote = proof.subarray(VOTE_OFFSET, SCHEME_OFFSET);
  assert(vote[8] === FINALIZE, `vote kind ${vote[8]} is not finalize`);
  const scheme = SCHEMES.get(proof[SCHEME_OFFSET]);
  assert(scheme?.name === validatorSet.scheme, `the scheme is not ${validatorSet.scheme}`);

  const bitmap = proof.subarray(BITMAP_OFFSET, BITMAP_OFFSET + proof[BITMAP_OFFSET - 1]);
  const signerIndexes = [...Array(8 * bitmap.length).keys()].filter(
    (index) => (bitmap[index >> 3] >> (index & 7)) & 1,
  );
  const { members, network_id: networkId } = validatorSet;
  const quorum = members.length - Math.floor((members.length - 1) / 3);
  assert(signerIndexes.length === quorum, `${signerIndexes.length} signers, expected ${quorum}`);

  const message = Buffer.concat([Buffer.from("SM1:VOTE"), Buffer.from(networkId, "hex"), vote]);
  let offset = BITMAP_OFFSET + bitmap.length;
  for (const index of signerIndexes) {
    assert(index < members.length, `signer index ${index} is not below ${members.length}`);
    const publicKey = Buffer.from(members[index].voting_key.split(":")[1], "hex");
    const signature = proof.subarray(offset, offset + scheme.signatureSize);
    const isValid = scheme.algorithm.verify(signature, message, publicKey);
    assert(isValid, `the signature of signer index ${index} is invalid`);
    offset += scheme.signatureSize;
  }
  return `${quorum} ${scheme.name} signatures are valid`;
}

if (process.argv.length !== 4) {
  console.error("usage: node check_certificate.js PROOF VALIDATORS_JSON");
  process.exit(2);
}
const [proofPath, validatorsPath] = process.argv.slice(2);
try {
  const validatorSet = JSON.parse(readFileSync(validatorsPath, "utf8"));
  console.log(`${proofPath}: ${checkCertificate(readFileSync(proofPath), validatorSet)}`);
} catch (error) {
  console.error(`${proofPath}: ${error.message}`);
  process.exit(1);
}
