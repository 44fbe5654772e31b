/** The commitments of a receipt, as docs/reference/receipts.md defines them. */

import { createHash, createHmac } from "node:crypto";

export const MODULUS = 2n ** 61n - 1n;
const POINTS = [1, 2, 3, 4, 5];
const FIRST_COEFFICIENT_BLOCK = 6;
const LOAN_AMOUNT_COUNT = 4;

/** A value, and its linear and quadratic coefficients. */
type Polynomial = [bigint, bigint, bigint];
type Part = string | Uint8Array;

export function computeSha256(...parts: Part[]): Buffer {
  return parts.reduce((hash, part) => hash.update(part), createHash("sha256")).digest();
}

function computeHmac(key: Buffer, ...parts: Part[]): Buffer {
  return parts.reduce((hmac, part) => hmac.update(part), createHmac("sha256", key)).digest();
}

function encodeBigEndian(value: number, length: number): Buffer {
  const bytes = Buffer.alloc(length);
  bytes.writeUIntBE(value, 0, length);
  return bytes;
}

function readWord(block: Buffer, index: number): bigint {
  return block.readBigUInt64LE(8 * index) & MODULUS;
}

/** Returns the five members' digests of their salt and their shares of `polynomials`. */
function hashShares(deriveBlock: (index: number) => Buffer, polynomials: Polynomial[]): Buffer[] {
  return POINTS.map((point) => {
    const x = BigInt(point);
    const shares = Buffer.alloc(8 * polynomials.length);
    polynomials.forEach(([value, linear, quadratic], index) =>
      shares.writeBigUInt64LE((value + linear * x + quadratic * x * x) % MODULUS, 8 * index),
    );
    return computeSha256(deriveBlock(point).subarray(0, 16), shares);
  });
}

/** Returns the verdict mask of one lease, and its `mask_commitment`. */
export function deriveMask(key: Buffer, group: number, attempt: number): [bigint, string] {
  const deriveBlock = (index: number) =>
    computeHmac(key, "bulwark v1 verdict mask", encodeBigEndian(group, 2), Buffer.of(attempt, index));
  const block = deriveBlock(0);
  const polynomial: Polynomial = [readWord(block, 0), readWord(block, 1), readWord(block, 2)];
  return [polynomial[0], computeSha256(...hashShares(deriveBlock, [polynomial])).toString("hex")];
}

/** Returns the `borrower_commitment` of a borrower and its co-borrowers. */
export function commitToApplicants(key: Buffer, ids: string[], holdId: string | undefined): string {
  const label = holdId === undefined ? "bulwark v2 borrower salt" : `bulwark v3 borrower salt${holdId}`;
  const parts = ids.flatMap((id): Part[] => [Buffer.of(0xff), id]).slice(1);
  return computeSha256(computeHmac(key, label), ...parts).toString("hex");
}

export function hasPayoff(amounts: bigint[]): boolean {
  return amounts.slice(LOAN_AMOUNT_COUNT).some((amount) => amount !== 0n);
}

/** Returns the `application_commitment` of the seven `amounts`. */
export function commitToApplication(key: Buffer, amounts: bigint[], candidates: number[]): string {
  const committedAmounts = hasPayoff(amounts) ? amounts : amounts.slice(0, LOAN_AMOUNT_COUNT);
  const digests = candidates.flatMap((group) => {
    const deriveBlock = (index: number) =>
      computeHmac(key, "bulwark v2 application", encodeBigEndian(group, 2), Buffer.of(index));
    const polynomials = committedAmounts.map((amount, index): Polynomial => {
      const block = deriveBlock(FIRST_COEFFICIENT_BLOCK + index);
      return [amount, readWord(block, 0), readWord(block, 1)];
    });
    return hashShares(deriveBlock, polynomials);
  });
  return computeSha256(...digests).toString("hex");
}

/** Returns the `options_commitment`. Without a hold, `ttlSeconds` is 0 and `holdId` is empty. */
export function commitToOptions(
  key: Buffer,
  isBackground: boolean,
  hasCallback: boolean,
  ttlSeconds: number,
  holdId: string,
): string {
  const flags = Buffer.of(Number(isBackground), Number(hasCallback));
  return computeHmac(key, "bulwark v3 options", flags, encodeBigEndian(ttlSeconds, 4), holdId).toString("hex");
}
