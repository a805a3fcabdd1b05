import type { JSX } from "preact";

import type { PlayheadError } from "../../library/api.js";
import type { FleetClient } from "../../library/fleet_client.js";
import { useAction } from "../shared/resource.js";
import { ErrorMessage } from "../shared/shell.js";
import { useExpiringNotice } from "./outage.js";

/** The proxy's own messages are written for operators. */
export function describeFailure(error: PlayheadError): string {
  return error.code === "network_error" ? "No host answers" : error.message;
}

export function FailureMessage({ error }: { error?: PlayheadError }): JSX.Element {
  return <ErrorMessage message={error && describeFailure(error)} />;
}

/** An action is not repeated, so no later reply replaces its error. */
export function ActionFailure({ error }: { error?: PlayheadError }): JSX.Element {
  return <FailureMessage error={useExpiringNotice(error)} />;
}

/** The first click of a double click may have replaced the button. */
export function isRepeatedClick({ detail }: MouseEvent): boolean {
  return detail > 1;
}

interface ActionButtonProps {
  label: string;
  callApi: (fleet: FleetClient) => Promise<unknown>;
}

export function ActionButton({ label, callApi }: ActionButtonProps): JSX.Element {
  const { isRunning, error, run } = useAction();
  return (
    <div class="button-row">
      <ActionFailure error={error} />
      <button disabled={isRunning} onClick={(event) => isRepeatedClick(event) || run(callApi)}>
        {label}
      </button>
    </div>
  );
}
