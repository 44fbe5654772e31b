/** The published test vectors, and the documents that each release has stored. */

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";

import { VerificationError, verifyJob } from "../src/index.js";

const ROOT_DIRECTORY = new URL("../../../../", import.meta.url);

function readJson(path: string) {
  return JSON.parse(readFileSync(new URL(path, ROOT_DIRECTORY), "utf8"));
}

const vectors = readJson("clients/test-vectors/receipts.json");
for (const { name, job, request, policy, is_valid: isValid } of vectors.cases) {
  test(name, async () => {
    const result = verifyJob(job, vectors.jwks, { request, policy });
    if (isValid) assert.deepEqual((await result).verdict, job.verdict);
    else await assert.rejects(result, VerificationError);
  });
}

test("an altered member raises no other error", async () => {
  const vector = vectors.cases.find((vector: any) => vector.is_valid && vector.request);
  let rejectedCount = 0;
  for (const value of [undefined, null, 1, "x", ["00"], { a: 1 }]) {
    for (const part of ["job", "request"]) {
      for (const name of [...Object.keys(vector[part]), "contributors"]) {
        const altered = structuredClone(vector);
        altered[part][name] = value;
        await verifyJob(altered.job, vectors.jwks, { request: altered.request }).catch((error) => {
          assert.ok(error instanceof VerificationError, `${part}.${name}: ${error}`);
          rejectedCount += 1;
        });
      }
    }
  }
  assert.ok(rejectedCount >= 48);
});

test("documents of every release verify", async () => {
  const paths = readdirSync(new URL("tests/released", ROOT_DIRECTORY), { recursive: true, encoding: "utf8" });
  let verifiedCount = 0;
  for (const path of paths.filter((path) => /^\w+\/answers\.json$/.test(path))) {
    const { jwks, jobs } = readJson(`tests/released/${path}`);
    for (const { document, request } of jobs.filter((job: any) => job.document.receipt)) {
      await verifyJob(document, jwks, { request: document.request_key && request });
      verifiedCount += 1;
    }
  }
  assert.ok(verifiedCount > 10);
});
