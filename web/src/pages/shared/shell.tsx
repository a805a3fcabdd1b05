import "./polyfills.js";

import { LogOut } from "lucide-preact";
import type { ComponentChildren, ComponentType, JSX } from "preact";
import { useLayoutEffect, useState } from "preact/hooks";

import type { Role } from "../../library/fleet_client.js";
import { guardRepeatedPresses } from "./repeated_press_guard.js";
import { SessionContext } from "./resource.js";
import { useSignIn } from "./sign_in.js";
import "./shell.css";

const SIGN_IN_TEXTS = {
  viewer: {
    prompt: "Open the link that the club sent you, or paste it here.",
    invalid: "That link has expired or is incomplete. Ask the club for a new link.",
    revoked: "The club has ended your access. Ask the club if you think this is a mistake.",
    removed: "This device has been removed from your devices. Sign it in again to watch.",
  },
  admin: {
    prompt: "Paste the output of “playhead token --role admin”.",
    invalid: "That token has expired, is incomplete, or is not an admin token of this fleet.",
    revoked: "That token's member has been revoked.",
    removed: "That token's device has been removed.",
  },
};

interface ShellProps {
  role: Role;
  /** Shown in the header during a session. */
  navigation?: ComponentChildren;
  /** Shown below the sign-in form. */
  otherSignIn?: ComponentType<{ onToken: (token: string) => void }>;
  children: ComponentChildren;
}

/** The header, and the sign-in form until there is a session for `children`. */
export function Shell({ role, navigation, otherSignIn: OtherSignIn, children }: ShellProps): JSX.Element {
  const { session, isChecking, rejection, dismissRejection, signIn, signOut } = useSignIn(role);
  useLayoutEffect(guardRepeatedPresses, []);
  const rejectionText = rejection && SIGN_IN_TEXTS[role][rejection];
  return (
    <>
      <header class="masthead">
        <a class="brand lrud-ignore" href="#">
          <img src="assets/logo.svg" alt="" />
          Playhead {role === "admin" && <span class="muted">Operator</span>}
        </a>
        {session && (
          <div class="button-row">
            <SessionContext.Provider value={session}>{navigation}</SessionContext.Provider>
            <button class="quiet" aria-label="Sign out" onClick={signOut}>
              <LogOut size={16} /> <span>Sign out</span>
            </button>
          </div>
        )}
      </header>
      <main>
        {isChecking ? (
          <p class="muted" role="status">
            Signing in…
          </p>
        ) : session ? (
          <SessionContext.Provider value={session}>
            {rejectionText && (
              <div class="button-row">
                <ErrorMessage message={`${rejectionText} Your earlier sign-in is still in use.`} />
                <button class="quiet" onClick={dismissRejection}>
                  Dismiss
                </button>
              </div>
            )}
            {children}
          </SessionContext.Provider>
        ) : (
          <>
            {" "}
            <SignInForm prompt={SIGN_IN_TEXTS[role].prompt} rejection={rejectionText} onSubmit={signIn} />
            {OtherSignIn && <OtherSignIn onToken={signIn} />}
          </>
        )}
      </main>
    </>
  );
}

function SignInForm(props: { prompt: string; rejection?: string; onSubmit: (text: string) => void }): JSX.Element {
  const [text, setText] = useState("");
  const submitText = (event: Event): void => {
    event.preventDefault();
    props.onSubmit(text);
  };
  return (
    <form class="sign-in panel" onSubmit={submitText}>
      <h1>Sign in</h1>
      <ErrorMessage message={props.rejection} />
      <label for="token" class="muted">
        {props.prompt}
      </label>
      <input id="token" type="password" required onInput={(event) => setText(event.currentTarget.value)} />
      <button class="primary">Sign in</button>
    </form>
  );
}

export function ErrorMessage({ message }: { message?: string }): JSX.Element | null {
  return message ? (
    <p class="error" role="alert">
      {message}
    </p>
  ) : null;
}
