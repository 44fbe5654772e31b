/** Offline verification of a job document. A JOSE library alone verifies only the masked verdict. */

import { isDeepStrictEqual } from "node:util";

import { type JSONWebKeySet, compactVerify, createLocalJWKSet } from "jose";

import { MODULUS, deriveMask } from "./commitments.js";
import {
  type CheckRequest,
  type Job,
  type Payload,
  type PolicyFile,
  type Verdict,
  VerificationError,
  ensure,
} from "./documents.js";
import { verifyRequest } from "./request.js";

export { VerificationError };
export type { Application, CheckRequest, Job, Payload, PolicyFile, Verdict } from "./documents.js";

const RECEIPT_VERSION = 1;
const INCOMPLETE_OFFSET = 8n;

/** What a receipt proves. Read these, and not the job, whose other members are unsigned. */
export interface VerifiedJob {
  payload: Payload;
  /** Absent if the job has failed. */
  verdict?: Verdict;
}

async function decodeReceipt(receipt: string, jwks: JSONWebKeySet): Promise<Payload> {
  let payload: Payload, keyId;
  try {
    const result = await compactVerify(receipt, createLocalJWKSet(jwks), { algorithms: ["EdDSA"] });
    [payload, keyId] = [JSON.parse(new TextDecoder().decode(result.payload)), result.protectedHeader.kid];
  } catch (cause) {
    throw new VerificationError(`the receipt does not verify: ${cause}`, { cause });
  }
  ensure(
    payload.version === RECEIPT_VERSION && keyId === `group-${payload.group}`,
    "the receipt has an unsupported version or another group's kid",
  );
  return payload;
}

function decodeKey(name: string, text: unknown): Buffer {
  ensure(typeof text === "string" && /^[0-9a-f]{64}$/i.test(text), `the job has no ${name} of 64 hexadecimal digits`);
  return Buffer.from(text, "hex");
}

function unmaskVerdict(payload: Payload, job: Job): Verdict {
  const [mask, commitment] = deriveMask(decodeKey("verdict_key", job.verdict_key), payload.group, payload.attempt);
  ensure(commitment === payload.mask_commitment, "verdict_key does not match the receipt's mask_commitment");
  const complete = !payload.missing_contributors?.length;
  const value = (BigInt(`0x${payload.masked_verdict}`) + MODULUS - mask) % MODULUS;
  const bits = complete ? value : value - INCOMPLETE_OFFSET;
  ensure(bits >= 0n && bits <= 7n, "the receipt's masked_verdict does not unmask to a verdict");
  const hasBit = (bit: bigint) => (bits & bit) !== 0n;
  return { approved: value === 7n, complete, dti_ok: hasBit(1n), exposure_ok: hasBit(2n), stress_ok: hasBit(4n) };
}

/**
 * Verifies that `job` follows from its receipt, under the key set of `GET /.well-known/jwks.json`.
 *
 * With `request`, the body of `POST /v1/checks`, it also verifies that the receipt is about that request. A request
 * with a payoff also needs `policy`, the file of the job's policy. Rejects with a `VerificationError` otherwise.
 */
export async function verifyJob(
  job: Job,
  jwks: JSONWebKeySet,
  { request, policy }: { request?: CheckRequest; policy?: PolicyFile } = {},
): Promise<VerifiedJob> {
  try {
    return await verifyMembers(job, jwks, request, policy);
  } catch (error) {
    if (error instanceof VerificationError) throw error;
    throw new VerificationError(`the job, the key set, the request or the policy is malformed: ${error}`, { cause: error });
  }
}

async function verifyMembers(job: Job, jwks: JSONWebKeySet, request?: CheckRequest, policy?: PolicyFile): Promise<VerifiedJob> {
  ensure(typeof job.receipt === "string", `the job is ${job.state}, and has no receipt`);
  const payload = await decodeReceipt(job.receipt, jwks);
  const verdict = payload.state === "succeeded" ? unmaskVerdict(payload, job) : undefined;
  const { approved, complete = true, dti_ok, exposure_ok, stress_ok } = job.verdict ?? {};
  const isConsortiumWide = payload.consortium_wide ?? false;
  // The document of an earlier release or client lacks the members that have a default here.
  const statedAndSignedValues = {
    job_id: [job.job_id, payload.job_id],
    state: [job.state, payload.state],
    deadline: [Date.parse(job.deadline), Date.parse(payload.deadline)],
    fee: [job.fee, verdict ? "charged" : "refunded"],
    error: [job.error ?? undefined, payload.error],
    policy: [job.policy == null ? payload.policy : { name: job.policy.name, version: job.policy.version }, payload.policy],
    consortium_wide: [job.consortium_wide ?? isConsortiumWide, isConsortiumWide],
    contributors: [job.contributors ?? payload.contributors, payload.contributors],
    missing_contributors: [job.missing_contributors ?? [], payload.missing_contributors ?? []],
    verdict: [job.verdict == null ? undefined : { approved, complete, dti_ok, exposure_ok, stress_ok }, verdict],
    verdict_key: [job.verdict_key != null, verdict !== undefined],
  };
  for (const [name, [stated, signed]] of Object.entries(statedAndSignedValues)) {
    ensure(isDeepStrictEqual(stated, signed), `the job's ${name} contradicts its receipt`);
  }
  ensure(
    Date.parse(job.decided_at ?? "") <= Date.parse(payload.deadline),
    "the job's decided_at is missing or past its deadline",
  );
  if (request !== undefined) {
    ensure(payload.revision !== undefined, "the receipt is from release 0.1, and binds no borrower or application");
    verifyRequest(payload, decodeKey("request_key", job.request_key), request, policy);
  }
  return { payload, verdict };
}
