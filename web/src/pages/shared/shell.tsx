import { LogOut, Search } from "lucide-preact";
import type { ComponentChildren, JSX } from "preact";
import { useState } from "preact/hooks";

import { SessionContext, useFragment } from "./hooks.js";
import "./shell.css";

interface ShellProps {
  role: "viewer" | "admin";
  children: ComponentChildren;
}

/** The header and the sign-in form. It moves a token from the URL fragment to storage, so copied links hold none. */
export function Shell({ role, children }: ShellProps): JSX.Element {
  // An admin token does not outlive the tab.
  const storage = role === "admin" ? sessionStorage : localStorage;
  const storageKey = `playhead.v1.token.${role}`;
  const [signIn, setSignIn] = useState<{ rejection?: string }>({});
  const fragment = useFragment();
  const fragmentToken = fragment.get("token");
  if (fragmentToken) {
    storage.setItem(storageKey, fragmentToken);
    fragment.delete("token");
    history.replaceState(null, "", `#${fragment.toString()}`);
  }
  const token = storage.getItem(storageKey);
  const storeToken = (value: string, rejection?: string): void => {
    storage.setItem(storageKey, value);
    setSignIn({ rejection });
  };
  const signOut = (reason?: string): void => storeToken("", reason);
  const serverUrl = new URL(".", location.href).href.slice(0, -1);
  return (
    <>
      <header class="masthead">
        <a class="brand" href="#">
          <img src="assets/logo.svg" alt="" />
          Playhead {role === "admin" && <span class="muted">Operator</span>}
        </a>
        {token && (
          <button class="quiet" onClick={() => signOut()}>
            <LogOut size={16} /> Sign out
          </button>
        )}
      </header>
      <main>
        {token ? (
          <SessionContext.Provider value={{ serverUrl, token, signOut }}>{children}</SessionContext.Provider>
        ) : (
          <SignInForm role={role} rejection={signIn.rejection} onSubmit={storeToken} />
        )}
      </main>
    </>
  );
}

function SignInForm(props: { role: string; rejection?: string; onSubmit: (token: string) => void }): JSX.Element {
  const [token, setToken] = useState("");
  const submitToken = (event: Event): void => {
    event.preventDefault();
    props.onSubmit(token.trim());
  };
  return (
    <form class="sign-in panel" onSubmit={submitToken}>
      <h1>Sign in</h1>
      <label for="token" class="muted">
        Paste your token. <code>playhead token --role {props.role}</code> prints one.
      </label>
      <input
        id="token"
        type="password"
        required
        pattern="\s*[\w.\-]+\s*"
        title="A token consists of letters, digits, dots, hyphens and underscores."
        onInput={(event) => setToken(event.currentTarget.value)}
      />
      <ErrorMessage message={props.rejection} />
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

export function SearchField({ label, onSearch }: { label: string; onSearch: (query: string) => void }): JSX.Element {
  const [timer, setTimer] = useState<number>();
  const scheduleSearch = (query: string): void => {
    clearTimeout(timer);
    setTimer(setTimeout(() => onSearch(query.trim()), 150));
  };
  return (
    <label class="search">
      <Search size={18} />
      <input
        type="search"
        placeholder={label}
        aria-label={label}
        onInput={(event) => scheduleSearch(event.currentTarget.value)}
      />
    </label>
  );
}
