// Checks the signatures of a proof's certificate with @noble/post-quantum, which shows that votes
// are standard Falcon or ML-DSA-44 signatures. It checks neither the header nor the claims.
// The offsets follow sections 4 to 6 and 13 of docs/reference/proof-format.md.

import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import console from "node:console";
import { readFileSync } from "node:fs";
import process from "node:process";

import { falcon512padded, falcon1024padded } from "@noble/post-quantum/falcon.js";
import { ml_dsa44 } from "@noble/post-quantum/ml-dsa.js";

const PREAMBLE = "SALTPROF\x01";
const VERSION_1_HEADER_END = PREAMBLE.length + 313;
const VOTE_SIZE = 49;
const FINALIZE = 2;
const SCHEMES = new Map([
  [1, { name: "falcon-512", signatureSize: 666, algorithm: falcon512padded }],
  [2, { name: "ml-dsa-44", signatureSize: 2420, algorithm: ml_dsa44 }],
  [3, { name: "falcon-1024", signatureSize: 1280, algorithm: falcon1024padded }],
]);

/** Returns a summary if a quorum of `validatorSet` signed the vote in `proof`; throws otherwise. */
function checkCertificate(proof, validatorSet) {
  assert(proof.toString("latin1", 0, PREAMBLE.length) === PREAMBLE, "not a version 1 proof");
  const headerVersion = proof[PREAMBLE.length];
  assert([1, 2, 3].includes(headerVersion), `header version ${headerVersion} is unknown`);
  const leaderStateSize = headerVersion === 1 ? 0 : 2 + proof.readUInt16BE(VERSION_1_HEADER_END);
  const feedRootsSize = headerVersion === 3 ? 64 : 0;
  const voteOffset = VERSION_1_HEADER_END + leaderStateSize + feedRootsSize;
  const schemeOffset = voteOffset + VOTE_SIZE;
  const bitmapOffset = schemeOffset + 2; // The bitmap's length is below 128, so it takes one byte.
  const vote = proof.subarray(voteOffset, schemeOffset);
  assert(vote[8] === FINALIZE, `vote kind ${vote[8]} is not finalize`);
  const scheme = SCHEMES.get(proof[schemeOffset]);
  assert(scheme?.name === validatorSet.scheme, `the scheme is not ${validatorSet.scheme}`);

  const bitmap = proof.subarray(bitmapOffset, bitmapOffset + proof[bitmapOffset - 1]);
  const signerIndexes = [...Array(8 * bitmap.length).keys()].filter(
    (index) => (bitmap[index >> 3] >> (index & 7)) & 1,
  );
  const { members, network_id: networkId } = validatorSet;
  const quorum = members.length - Math.floor((members.length - 1) / 3);
  assert(signerIndexes.length === quorum, `${signerIndexes.length} signers, expected ${quorum}`);

  const message = Buffer.concat([Buffer.from("SM1:VOTE"), Buffer.from(networkId, "hex"), vote]);
  let offset = bitmapOffset + bitmap.length;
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
