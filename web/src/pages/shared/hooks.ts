import { createContext } from "preact";
import { useContext, useEffect, useRef, useState } from "preact/hooks";

import { PlayheadError, requestJson } from "../../library/api.js";

export interface Session {
  serverUrl: string;
  token: string;
  signOut: (reason?: string) => void;
}

export const SessionContext = createContext<Session>(undefined as never);

/** Calls the latest `listener` without subscribing again on each render. */
export function useWindowEvent<Name extends keyof WindowEventMap>(
  name: Name,
  listener: (event: WindowEventMap[Name]) => void,
): void {
  const latest = useRef(listener);
  latest.current = listener;
  useEffect(() => {
    const subscription = new AbortController();
    addEventListener(name, (event) => latest.current(event), { signal: subscription.signal });
    return () => subscription.abort();
  }, [name]);
}

/** Returns the parameters in the URL fragment, which browsers never send to a server. */
export function useFragment(): URLSearchParams {
  const [, setChangeCount] = useState(0);
  useWindowEvent("hashchange", () => setChangeCount((count) => count + 1));
  return new URLSearchParams(location.hash.slice(1));
}

export interface Resource<Value> {
  value?: Value;
  error?: PlayheadError;
}

/**
 * Gets `path` from the API, and again `intervalMs` after each reply while the page is visible, until a value
 * `isFinal`. The last value stays during an error and while a new path loads. A rejected token ends the session.
 */
export function useResource<Value>(
  path: string,
  intervalMs: number,
  isFinal?: (value: Value) => boolean,
): Resource<Value> {
  const { serverUrl, token, signOut } = useContext(SessionContext);
  const [resource, setResource] = useState<Resource<Value>>({});
  useEffect(() => {
    let timer: number;
    let isCurrent = true;
    const applyReply = (reply: Resource<Value>): void => {
      if (reply.error && ["unauthorized", "forbidden"].includes(reply.error.code)) {
        signOut(reply.error.message);
      }
      setResource(({ value }) => ({ value, ...reply }));
      if (!reply.value || !isFinal?.(reply.value)) {
        scheduleRequest();
      }
    };
    const sendRequest = (): void => {
      void requestJson<Value>(serverUrl + path, { token })
        .then(
          (value) => ({ value }),
          (error: unknown) => ({ error: PlayheadError.from(error) }),
        )
        .then((reply) => (isCurrent ? applyReply(reply) : undefined));
    };
    const scheduleRequest = (): void => {
      timer = setTimeout(() => (document.hidden ? scheduleRequest() : sendRequest()), intervalMs);
    };
    sendRequest();
    return () => {
      isCurrent = false;
      clearTimeout(timer);
    };
  }, [path, token, intervalMs]);
  return resource;
}
