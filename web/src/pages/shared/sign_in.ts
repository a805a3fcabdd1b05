import { useEffect, useMemo, useRef, useState } from "preact/hooks";

import { PlayheadError, retryRequest, sleepFor } from "../../library/api.js";
import { FleetClient, type Role } from "../../library/fleet_client.js";
import { updateFragment, useFragment, useWindowEvent } from "./hooks.js";
import { parsePastedLink } from "./pasted_link.js";
import type { Session } from "./resource.js";

export type Rejection = "invalid" | "revoked" | "removed";

export interface SignIn {
  session?: Session;
  /** A token from a link or the form is being checked. */
  isChecking: boolean;
  /** Why the latest token was refused. If it was a new one, an earlier session goes on. */
  rejection?: Rejection;
  dismissRejection: () => void;
  /** Takes a token, or a link that contains one. */
  signIn: (text: string) => void;
  signOut: () => void;
}

export const SERVER_URL = new URL(".", location.href).href.slice(0, -1);
const SERVER_REFRESH_INTERVAL_MS = 30_000;
const RETRY_INTERVAL_MS = 1000;
const SIGNED_OUT_KEY_PREFIX = "playhead.v1.signed-out.";

function readClaim(token: string, name: string, decodeBytes = (bytes: string): string => bytes): string {
  try {
    const bytes = atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"));
    return String((JSON.parse(decodeBytes(bytes)) as Record<string, string | number>)[name] ?? "");
  } catch {
    return "";
  }
}

/**
 * Returns the `sub` claim, which stays the same when a member gets a new token. Tokens without one share "". It has a
 * character for each byte, as in the keys that browsers have stored.
 */
export function getMemberName(token: string): string {
  return readClaim(token, "sub");
}

export function getDisplayName(token: string): string {
  return readClaim(token, "sub", (bytes) =>
    new TextDecoder().decode(Uint8Array.from(bytes, (byte) => byte.charCodeAt(0))),
  );
}

function classifyRejection({ body }: PlayheadError): Rejection {
  return body.reason === "member_revoked" ? "revoked" : body.reason === "device_removed" ? "removed" : "invalid";
}

/** Removes each paired device that has signed out. Its token stays in storage until a host has answered. */
function removeSignedOutDevices(serverUrls: string[]): void {
  for (const key of Object.keys(localStorage).filter((name) => name.startsWith(SIGNED_OUT_KEY_PREFIX))) {
    const fleet = new FleetClient(serverUrls, localStorage.getItem(key) ?? "");
    const path = `/v1/me/devices/${key.slice(SIGNED_OUT_KEY_PREFIX.length)}`;
    const forgetToken = (): void => localStorage.removeItem(key);
    retryRequest(() => fleet.callApi(path, { method: "DELETE" }), new AbortController().signal).then(
      forgetToken,
      forgetToken,
    );
  }
}

/** Waits until a host has judged `token`. Returns undefined if it is valid. */
async function checkToken(
  serverUrls: string[],
  token: string,
  role: Role,
  signal: AbortSignal,
): Promise<Rejection | undefined> {
  const fleet = new FleetClient(serverUrls, token);
  while (/^[\w.-]+$/.test(token) && !signal.aborted) {
    try {
      return [role, "admin"].includes(await fleet.discoverServers()) ? undefined : "invalid";
    } catch (error) {
      if (!PlayheadError.from(error).body.retryable) {
        return classifyRejection(PlayheadError.from(error));
      }
      await sleepFor(RETRY_INTERVAL_MS);
    }
  }
  return "invalid";
}

/** Moves a token from the URL fragment to storage, so copied links hold none. Only a valid token replaces another. */
export function useSignIn(role: Role): SignIn {
  // An admin token does not outlive the tab.
  const storage = role === "admin" ? sessionStorage : localStorage;
  const storageKey = `playhead.v1.token.${role}`;
  const [{ token, rejection }, setState] = useState<{ token: string; rejection?: Rejection }>({
    token: storage.getItem(storageKey) ?? "",
  });
  const storeToken = (value: string, newRejection?: Rejection): void => {
    // Another tab may have stored a newer token, which a rejection of this tab's must not replace.
    if (!newRejection || storage.getItem(storageKey) === token) {
      storage.setItem(storageKey, value);
    }
    setState({ token: value, rejection: newRejection });
  };
  const signOut = (): void => {
    storage.removeItem(storageKey);
    setState({ token: "" });
    const deviceId = readClaim(token, "playhead_device");
    if (deviceId) {
      localStorage.setItem(SIGNED_OUT_KEY_PREFIX + deviceId, token);
      removeSignedOutDevices(listServerUrls());
    }
  };
  // A token that has expired in another tab is stored as "", and must not end this tab's film.
  const followOtherTabs = (): void => {
    const stored = storage.getItem(storageKey);
    if (token && (stored === null || (stored && getMemberName(stored) !== getMemberName(token)))) {
      setState({ token: "" });
    }
  };
  useWindowEvent("storage", followOtherTabs);
  useWindowEvent("pageshow", followOtherTabs);

  // The hosts outlast a session, so signing in again does not need the page's own host.
  const latestFleet = useRef<FleetClient>();
  const listServerUrls = (): string[] => latestFleet.current?.listServerUrls() ?? [SERVER_URL];
  useEffect(() => removeSignedOutDevices(listServerUrls()), []);

  const candidate = useFragment().get("token");
  useEffect(() => {
    const check = new AbortController();
    if (candidate !== null) {
      void checkToken(listServerUrls(), candidate, role, check.signal).then((result) => {
        if (!check.signal.aborted) {
          storeToken(result ? token : candidate, result);
          updateFragment({ token: "" });
        }
      });
    }
    return () => check.abort();
  }, [candidate]);

  const session = useMemo((): Session | undefined => {
    const checkError = (error: PlayheadError): void =>
      error.code === "unauthorized" ? storeToken("", classifyRejection(error)) : undefined;
    return token ? { fleet: new FleetClient(listServerUrls(), token), token, checkError } : undefined;
  }, [token]);
  latestFleet.current = session?.fleet ?? latestFleet.current;
  useEffect(() => {
    // A token that expires during a film must not end the film, so errors are left to the page's own requests.
    const refreshServers = (): void => void session?.fleet.discoverServers().catch(() => undefined);
    refreshServers();
    const timer = setInterval(refreshServers, SERVER_REFRESH_INTERVAL_MS);
    return () => clearInterval(timer);
  }, [session]);

  const signIn = (text: string): void => {
    updateFragment(parsePastedLink(text));
  };
  return {
    session,
    isChecking: candidate !== null,
    rejection,
    dismissRejection: () => setState({ token }),
    signIn,
    signOut,
  };
}
