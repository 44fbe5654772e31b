/** Verifies that a receipt is about one request, and that an agent must have accepted it. */

import { isDeepStrictEqual } from "node:util";

import {
  commitToApplicants,
  commitToApplication,
  commitToOptions,
  computeSha256,
  hasPayoff,
} from "./commitments.js";
import { type Application, type CheckRequest, type Payload, type PolicyFile, ensure } from "./documents.js";

const MAX_AMOUNT_CENTS = 2 ** 34 - 1;
const MAX_TTL_SECONDS = 180 * 24 * 3600;
const REQUIRED_AMOUNT_COUNT = 3;
/** In the order of `application_commitment`. */
const AMOUNT_NAMES = [
  "monthly_income_cents",
  "requested_amount_cents",
  "monthly_payment_cents",
  "variable_rate_amount_cents",
  "payoff_balance_cents",
  "payoff_monthly_payment_cents",
  "payoff_variable_rate_cents",
] as const;
const REQUEST_MEMBERS = [
  "borrower_id",
  "co_borrower_ids",
  "contributors",
  "timeout_ms",
  "policy",
  "reference",
  "application",
  "hold",
  "priority",
  "callback",
];
/** The members of a policy's file, in the order that its digest covers. */
const POLICY_MEMBERS = [
  "format_version",
  "name",
  "version",
  "rules",
  "position_grid",
  "balance_cents",
  "monthly_payment_cents",
  "rate_shock_bps",
  "max_dti_bps",
  "max_exposure_months",
  "min_passed_scenarios",
  "scenarios",
];

function checkMembers(name: string, value: unknown, knownNames: readonly string[]): void {
  ensure(typeof value === "object" && value !== null, `${name} must be an object`);
  const unknownName = Object.keys(value).find((member) => !knownNames.includes(member));
  ensure(unknownName === undefined, `${name} has the unknown member ${JSON.stringify(unknownName)}`);
}

function isIntegerIn(value: unknown, minimum: number, maximum: number): value is number {
  return typeof value === "number" && Number.isInteger(value) && value >= minimum && value <= maximum;
}

/** UTF-8 has no lone surrogate, and encoding one would give the bytes of another text. */
function isText(value: unknown): value is string {
  return typeof value === "string" && value !== "" && !/\p{Surrogate}/u.test(value);
}

function listAmounts(application: Application): bigint[] {
  checkMembers("the request's application", application, AMOUNT_NAMES);
  return AMOUNT_NAMES.map((name, index) => {
    const amount = application[name] ?? (index < REQUIRED_AMOUNT_COUNT ? undefined : 0);
    // Amounts that differ by the field's modulus have the same shares.
    ensure(
      isIntegerIn(amount, 0, MAX_AMOUNT_CENTS),
      `the request's application.${name} must be an integer from 0 to ${MAX_AMOUNT_CENTS}`,
    );
    return BigInt(amount);
  });
}

function findFailedTest({ rules }: PolicyFile, amounts: bigint[]): string | undefined {
  const [income = 0n, balance = 0n, payment = 0n, variableRateBalance = 0n] = amounts;
  const passedScenarios = rules.scenarios.filter(
    (scenario) =>
      120_000n * payment + BigInt(scenario.rate_shock_bps) * variableRateBalance <=
      12n * BigInt(scenario.max_dti_bps) * income,
  );
  if (10_000n * payment > BigInt(rules.max_dti_bps) * income) return "dti_ok";
  if (balance > BigInt(rules.max_exposure_months) * income) return "exposure_ok";
  return passedScenarios.length < rules.min_passed_scenarios ? "stress_ok" : undefined;
}

/** The circuit does not clamp, so a payoff above the booked debt would offset the new loan. */
function verifyPayoff(payload: Payload, amounts: bigint[], policy: PolicyFile | undefined): void {
  if (policy === undefined) {
    ensure(!hasPayoff(amounts), "the request has a payoff, so its verification needs the policy's file");
    return;
  }
  const text = JSON.stringify({ ...policy, position_grid: policy.position_grid ?? undefined }, POLICY_MEMBERS);
  ensure(
    computeSha256(text).toString("hex") === payload.policy_digest,
    "the policy file does not have the receipt's policy_digest",
  );
  const test = hasPayoff(amounts) ? findFailedTest(policy, amounts) : undefined;
  ensure(test === undefined, `the request's application has a payoff, and its new loan alone fails ${test}`);
}

function hasSameOptions(payload: Payload, key: Buffer, request: CheckRequest): boolean {
  const [priority, hasCallback, hold] = [request.priority ?? "live", request.callback ?? true, request.hold];
  if (hold != null) {
    checkMembers("the request's hold", hold, ["id", "ttl_seconds"]);
    if (!isText(hold.id) || !isIntegerIn(hold.ttl_seconds, 1, MAX_TTL_SECONDS)) return false;
  }
  if (!["live", "background"].includes(priority) || typeof hasCallback !== "boolean") return false;
  if (payload.options_commitment === undefined) return hold == null && priority === "live" && hasCallback;
  const isBackground = priority === "background";
  const commitment = commitToOptions(key, isBackground, hasCallback, hold?.ttl_seconds ?? 0, hold?.id ?? "");
  return commitment === payload.options_commitment;
}

function hasSameContributors(payload: Payload, { contributors }: CheckRequest): boolean {
  if (contributors == null) return payload.consortium_wide === true;
  return (
    Array.isArray(contributors) &&
    payload.missing_contributors?.length === 0 &&
    isDeepStrictEqual(new Set(contributors), new Set(payload.contributors))
  );
}

/** Throws unless the signed `payload` commits to `request` under `key`. */
export function verifyRequest(payload: Payload, key: Buffer, request: CheckRequest, policy?: PolicyFile): void {
  checkMembers("the request", request, REQUEST_MEMBERS);
  const amounts = listAmounts(request.application);
  verifyPayoff(payload, amounts, policy);
  const coBorrowerIds = request.co_borrower_ids ?? [];
  ensure(Array.isArray(coBorrowerIds), "the request's co_borrower_ids must be an array");
  const ids = [request.borrower_id, ...coBorrowerIds];
  const comparisons = {
    "hold, priority or callback": hasSameOptions(payload, key, request),
    "borrower_id or co_borrower_ids":
      ids.every(isText) && commitToApplicants(key, ids, request.hold?.id) === payload.borrower_commitment,
    application: commitToApplication(key, amounts, payload.candidates ?? []) === payload.application_commitment,
    contributors: hasSameContributors(payload, request),
    policy: (request.policy ?? "default") === payload.policy?.name,
  };
  for (const [name, isEqual] of Object.entries(comparisons)) {
    ensure(isEqual, `the request's ${name} contradicts the receipt`);
  }
}
