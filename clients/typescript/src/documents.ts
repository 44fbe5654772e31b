/** The JSON documents of docs/reference/api.md and docs/reference/receipts.md. Amounts are integer cents. */

/** A receipt, a job document or a request does not verify. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

export interface Application {
  monthly_income_cents: number;
  requested_amount_cents: number;
  monthly_payment_cents: number;
  variable_rate_amount_cents?: number | null;
  payoff_balance_cents?: number | null;
  payoff_monthly_payment_cents?: number | null;
  payoff_variable_rate_cents?: number | null;
}

/** The body of `POST /v1/checks`. */
export interface CheckRequest {
  borrower_id: string;
  co_borrower_ids?: string[] | null;
  contributors?: string[] | null;
  timeout_ms?: number | null;
  policy?: string | null;
  reference?: string | null;
  application: Application;
  hold?: { id: string; ttl_seconds: number } | null;
  priority?: "live" | "background" | null;
  callback?: boolean | null;
}

export interface PolicyFile {
  format_version: number;
  name: string;
  version: number;
  rules: {
    max_dti_bps: number;
    max_exposure_months: number;
    min_passed_scenarios: number;
    scenarios: { rate_shock_bps: number; max_dti_bps: number }[];
  };
  position_grid?: { balance_cents: number; monthly_payment_cents: number } | null;
}

export interface Verdict {
  approved: boolean;
  complete: boolean;
  dti_ok: boolean;
  exposure_ok: boolean;
  stress_ok: boolean;
}

/** A job document, or the body of a callback. */
export interface Job {
  job_id: string;
  state: string;
  deadline: string;
  decided_at?: string;
  fee: string;
  policy?: { name: string; version: number };
  consortium_wide?: boolean;
  contributors?: string[];
  missing_contributors?: string[];
  verdict?: Omit<Verdict, "complete"> & { complete?: boolean };
  verdict_key?: string;
  request_key?: string;
  error?: string;
  receipt?: string;
}

/** What a group has signed. A receipt without `revision` has none of the optional members after it. */
export interface Payload {
  version: number;
  job_id: string;
  submitter: string;
  contributors: string[];
  deadline: string;
  policy_digest: string;
  group: number;
  attempt: number;
  state: "succeeded" | "failed";
  masked_verdict?: string;
  mask_commitment?: string;
  error?: string;
  revision?: number;
  candidates?: number[];
  policy?: { name: string; version: number };
  consortium_wide?: boolean;
  missing_contributors?: string[];
  borrower_commitment?: string;
  application_commitment?: string;
  options_commitment?: string;
}

export function ensure(condition: unknown, message: string): asserts condition {
  if (!condition) throw new VerificationError(message);
}
