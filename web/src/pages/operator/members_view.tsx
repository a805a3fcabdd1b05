import type { JSX } from "preact";
import { useState } from "preact/hooks";

import { PlayheadError } from "../../library/api.js";
import type { FleetClient } from "../../library/fleet_client.js";
import { formatCount, formatTime } from "../shared/format.js";
import { usePagedList } from "../shared/paging.js";
import { useAction, useResource } from "../shared/resource.js";
import { ActionButton, FailureMessage } from "./action_button.js";

const SIGN_IN_LINK_DAYS = 30;

interface Viewing {
  member: string;
  member_key: string;
  viewing_key: string;
  film: string;
  title: string;
  host: string;
  is_link: boolean;
  state: string;
  rendition: string;
  position_s: number;
  address_count: number;
  is_shared: boolean;
}

interface ViewingList {
  viewings: Viewing[];
  total_count: number;
  unreachable_host_count: number;
}

interface RevocationList {
  revocations: { key: string; member: string; revoked_at_s: number }[];
  total_count: number;
  link_count: number;
}

async function revokeAccess(fleet: FleetClient, body: object): Promise<void> {
  const { is_confirmed } = await fleet.callApi<{ is_confirmed: boolean }>("/v1/revocations", { method: "POST", body });
  if (!is_confirmed) {
    const message = "It is in effect on one host and spreads from there, but etcd has not stored it. Repeat it later.";
    throw PlayheadError.createFatal("catalogue_unavailable", message);
  }
}

function confirmRevocation(member: string): boolean {
  return confirm(`End every token, viewing and link of ${member ? `“${member}”` : "this unnamed member"}?`);
}

function ViewingRow({ viewing, onChange }: { viewing: Viewing; onChange: () => void }): JSX.Element {
  const { member, member_key, viewing_key, film, title, is_link, state, rendition, position_s, is_shared } = viewing;
  const revokeMember = async (fleet: FleetClient): Promise<unknown> =>
    confirmRevocation(member) && revokeAccess(fleet, member ? { member } : { key: member_key }).finally(onChange);
  return (
    <li class={`row ${is_shared ? "warning" : "info"}`}>
      <span class="badge">{is_shared ? "Shared link" : is_link ? "Link" : "Player"}</span>
      <div>
        <p>
          {member ? <bdi class="member">{member}</bdi> : <span class="muted">An unnamed member</span>}
          <span class="muted"> · </span>
          <a href={`#view=library&film=${film}`}>
            <bdi>{title}</bdi>
          </a>
        </p>
        <p class="muted cause">
          {state} at {formatTime(position_s)} in {rendition}
          {viewing.address_count > 1 && ` · used from ${viewing.address_count} addresses`}
        </p>
      </div>
      <div class="button-row actions">
        <ActionButton
          label={is_link ? "End link" : "End viewing"}
          callApi={(fleet) => revokeAccess(fleet, { key: viewing_key }).finally(onChange)}
        />
        <ActionButton label="Revoke member" callApi={revokeMember} />
      </div>
    </li>
  );
}

async function makeSignInLink(fleet: FleetClient, member: string): Promise<string> {
  const body = { member, lifetime_s: SIGN_IN_LINK_DAYS * 86_400 };
  const { token } = await fleet.callApi<{ token: string }>("/v1/tokens", { method: "POST", body });
  return new URL(`${location.pathname.replace(/operator[^/]*\/?$/, "")}#token=${token}`, location.href).href;
}

function SignInLink({ member, url }: { member: string; url: string }): JSX.Element {
  return (
    <label class="sign-in-link">
      <span class="muted">
        Send <bdi>{member}</bdi> this sign-in link. It works for {SIGN_IN_LINK_DAYS} days.
      </span>
      <input readOnly value={url} onFocus={(event) => event.currentTarget.select()} />
    </label>
  );
}

function AccessForm({ onChange }: { onChange: () => void }): JSX.Element {
  const { isRunning, error, run } = useAction();
  const [text, setText] = useState("");
  const [result, setResult] = useState<JSX.Element>();
  const subject = text.trim();
  const isLink = subject.includes("/v1/viewings/");
  const revokeSubject = (event: Event): void => {
    event.preventDefault();
    setResult(undefined);
    if (isLink || confirmRevocation(subject)) {
      run(async (fleet) => {
        await revokeAccess(fleet, isLink ? { link: subject } : { member: subject }).finally(onChange);
        setResult(<p role="status">{isLink ? "The link has ended." : `Revoked “${subject}”.`}</p>);
        setText("");
      });
    }
  };
  const admitMember = (): void =>
    run(async (fleet) => setResult(<SignInLink member={subject} url={await makeSignInLink(fleet, subject)} />));
  return (
    <form class="inline-form" aria-label="Access" onSubmit={revokeSubject}>
      <input
        placeholder="A member’s name, or a link"
        aria-label="Member or link"
        value={text}
        onInput={(event) => setText(event.currentTarget.value)}
      />
      <button disabled={isRunning || !subject}>Revoke</button>
      <button type="button" disabled={isRunning || !subject || isLink} onClick={admitMember}>
        Make a sign-in link
      </button>
      <FailureMessage error={error} />
      {result}
    </form>
  );
}

function RevokedMemberRow({ member, revoked_at_s }: RevocationList["revocations"][number]): JSX.Element {
  const [url, setUrl] = useState("");
  return (
    <li class="row info">
      <span class="badge">Revoked</span>
      <div>
        {member ? <bdi class="member">{member}</bdi> : <span class="muted">An unnamed member</span>}
        <p class="muted cause">
          Tokens and links from before {new Date(1000 * revoked_at_s).toLocaleString()} are void
        </p>
        {url && <SignInLink member={member} url={url} />}
      </div>
      {member && <ActionButton label="Admit again" callApi={(fleet) => makeSignInLink(fleet, member).then(setUrl)} />}
    </li>
  );
}

export function MembersView(): JSX.Element {
  // The fleet lists only its first viewings, so the pager is not used.
  const list = usePagedList<ViewingList>("/v1/viewings", "Search members and films", 2000);
  const revoked = useResource<RevocationList>(`/v1/revocations?query=${encodeURIComponent(list.query)}`, 5000);
  const reloadLists = (): void => [list, revoked].forEach(({ reload }) => reload());
  const { viewings = [], total_count = 0, unreachable_host_count = 0 } = list.value ?? {};
  const { revocations = [], link_count = 0, total_count: revokedCount = 0 } = revoked.value ?? {};
  return (
    <>
      <AccessForm onChange={reloadLists} />
      <div class="toolbar">
        <h2>{list.value && formatCount(total_count, list.query ? "matching viewing" : "viewing")}</h2>
        {list.searchField}
      </div>
      <FailureMessage error={list.error ?? revoked.error} />
      <ul class="panel rows" aria-label="Viewings">
        {viewings.map((viewing) => (
          <ViewingRow key={viewing.viewing_key + viewing.host} viewing={viewing} onChange={reloadLists} />
        ))}
        {list.value && total_count === 0 && (
          <li class="muted">{list.query ? "No viewing matches." : "Nobody is watching."}</li>
        )}
        {total_count > viewings.length && (
          <li class="muted">and {total_count - viewings.length} more; search to find them</li>
        )}
        {unreachable_host_count > 0 && (
          <li class="error">{formatCount(unreachable_host_count, "host")} did not answer.</li>
        )}
      </ul>
      {revokedCount + link_count > 0 && (
        <h2>
          {formatCount(revokedCount, "member")} and {formatCount(link_count, "link")} revoked
        </h2>
      )}
      {revokedCount > 0 && (
        <ul class="panel rows" aria-label="Revoked members">
          {revocations.map((revocation) => (
            <RevokedMemberRow {...revocation} key={revocation.key} />
          ))}
          {revokedCount > revocations.length && (
            <li class="muted">and {revokedCount - revocations.length} more; search to find them</li>
          )}
        </ul>
      )}
    </>
  );
}
