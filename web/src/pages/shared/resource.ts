import { createContext } from "preact";
import { useContext, useEffect, useState } from "preact/hooks";

import { PlayheadError } from "../../library/api.js";
import { UNHELD_REQUEST_TIMEOUT_MS, type FleetClient } from "../../library/fleet_client.js";

export interface Session {
  fleet: FleetClient;
  token: string;
  /** Ends the session if `error` says that its token is no longer valid. */
  checkError: (error: PlayheadError) => void;
}

export const SessionContext = createContext<Session>(undefined as never);

export interface Resource<Value> {
  value?: Value;
  /** When `value` arrived. */
  receivedAt?: Date;
  error?: PlayheadError;
  reload: () => void;
}

/**
 * Gets `path` from the API, and again `intervalMs` after each reply while the page is visible, until a value
 * `isFinal`. The last value stays during an error and while a new path loads.
 */
export function useResource<Value>(
  path: string,
  intervalMs: number,
  isFinal?: (value: Value) => boolean,
): Resource<Value> {
  const { fleet, checkError } = useContext(SessionContext);
  const [resource, setResource] = useState<Omit<Resource<Value>, "reload">>({});
  const [reloadCount, setReloadCount] = useState(0);
  useEffect(() => {
    let timer: number;
    let isCurrent = true;
    const applyValue = (value: Value): void => {
      setResource({ value, receivedAt: new Date() });
      if (!isFinal?.(value)) {
        scheduleRequest();
      }
    };
    const applyError = (error: PlayheadError): void => {
      checkError(error);
      setResource((previous) => ({ ...previous, error }));
      scheduleRequest();
    };
    const sendRequest = (): void => {
      fleet.callApi<Value>(path, { timeoutMs: UNHELD_REQUEST_TIMEOUT_MS }).then(
        (value) => isCurrent && applyValue(value),
        (error: unknown) => isCurrent && applyError(PlayheadError.from(error)),
      );
    };
    const scheduleRequest = (): void => {
      timer = setTimeout(() => (document.hidden ? scheduleRequest() : sendRequest()), intervalMs);
    };
    sendRequest();
    return () => {
      isCurrent = false;
      clearTimeout(timer);
    };
  }, [path, fleet, intervalMs, reloadCount]);
  return { ...resource, reload: () => setReloadCount((count) => count + 1) };
}

export interface Action {
  isRunning: boolean;
  error?: PlayheadError;
  run: (callApi: (fleet: FleetClient) => Promise<unknown>) => void;
}

/** The state of a request that the user starts. */
export function useAction(): Action {
  const { fleet, checkError } = useContext(SessionContext);
  const [state, setState] = useState<Omit<Action, "run">>({ isRunning: false });
  const run: Action["run"] = (callApi) => {
    setState({ isRunning: true });
    callApi(fleet).then(
      () => setState({ isRunning: false }),
      (cause: unknown) => {
        const error = PlayheadError.from(cause);
        checkError(error);
        setState({ isRunning: false, error });
      },
    );
  };
  return { ...state, run };
}
