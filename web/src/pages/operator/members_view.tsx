import type { JSX } from "preact";
import { useState } from "preact/hooks";

import { isHostAnswering, type FleetClient } from "../../library/fleet_client.js";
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

/** Returns `successText`, or what remains to be done. */
async function revokeAccess(fleet: FleetClient, body: object, successText: string): Promise<string> {
  const { is_confirmed } = await fleet.callApi<{ is_confirmed: boolean }>("/v1/revocations", { method: "POST", body });
  return is_confirmed
    ? successText
    : "The revocation is in effect and spreads between the hosts, but etcd has not stored it yet. The hosts store it once etcd is back.";
}

/** The fleet has no list of members. It knows those who are watching, and those who have been revoked. */
async function describeMemberRevocation(fleet: FleetClient, name: string): Promise<string> {
  const query = `?query=${encodeURIComponent(name)}`;
  const [{ viewings }, { revocations }] = await Promise.all([
    fleet.callApi<ViewingList>(`/v1/viewings${query}`),
    fleet.callApi<RevocationList>(`/v1/revocations${query}`),
  ]);
  if ([...viewings, ...revocations].some(({ member }) => member === name)) {
    return `Revoked “${name}”.`;
  }
  const similar = viewings.find(({ member }) => member.localeCompare(name, "en", { sensitivity: "base" }) === 0);
  const hint = similar ? ` “${similar.member}” still has access.` : "";
  return `“${name}” matches no known member. Only tokens with exactly that name have ended.${hint}`;
}

function confirmRevocation(member: string): boolean {
  return confirm(`End every token, viewing and link of ${member ? `“${member}”` : "this unnamed member"}?`);
}

function ViewingRow({ viewing, onRevoked }: { viewing: Viewing; onRevoked: (outcome: string) => void }): JSX.Element {
  const { member, member_key, viewing_key, film, title, is_link, state, rendition, position_s, is_shared } = viewing;
  const revokeMember = async (fleet: FleetClient): Promise<unknown> =>
    confirmRevocation(member) && revokeAccess(fleet, member ? { member } : { key: member_key }, "").then(onRevoked);
  const revokeViewing = async (fleet: FleetClient): Promise<unknown> =>
    confirm(
      `End the ${is_link ? "link" : "viewing"} of ${member ? `“${member}”` : "an unnamed member"} for “${title}”?`,
    ) && revokeAccess(fleet, { key: viewing_key }, "").then(onRevoked);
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
        <ActionButton label={is_link ? "End link" : "End viewing"} callApi={revokeViewing} />
        <ActionButton label="Revoke member" callApi={revokeMember} />
      </div>
    </li>
  );
}

async function makeSignInLink(fleet: FleetClient, member: string): Promise<string> {
  const body = { member, lifetime_s: SIGN_IN_LINK_DAYS * 86_400 };
  const { token } = await fleet.callApi<{ token: string }>("/v1/tokens", { method: "POST", body });
  const ownUrl = location.origin + location.pathname.replace(/\/operator[^/]*\/?$/, "");
  return `${(await isHostAnswering(ownUrl)) ? ownUrl : fleet.listServerUrls()[0]}/#token=${token}`;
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

interface AccessFormProps {
  result?: JSX.Element;
  setResult: (result?: JSX.Element) => void;
  onRevoked: (outcome: string) => void;
}

function AccessForm({ result, setResult, onRevoked }: AccessFormProps): JSX.Element {
  const { isRunning, error, run } = useAction();
  const [text, setText] = useState("");
  const subject = text.trim();
  const isLink = subject.includes("/v1/viewings/");
  const revokeSubject = (event: Event): void => {
    event.preventDefault();
    setResult(undefined);
    if (isLink || confirmRevocation(subject)) {
      run(async (fleet) => {
        const successText = isLink ? "The link has ended." : await describeMemberRevocation(fleet, subject);
        onRevoked(await revokeAccess(fleet, isLink ? { link: subject } : { member: subject }, successText));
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
      <span class="badge">Old tokens</span>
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
  // An outcome outlasts the row that caused it, and replaces a sign-in link that may now be void.
  const [result, setResult] = useState<JSX.Element>();
  const showOutcome = (outcome: string): void => {
    setResult(outcome ? <p role="status">{outcome}</p> : undefined);
    [list, revoked].forEach(({ reload }) => reload());
  };
  const { viewings = [], total_count = 0, unreachable_host_count = 0 } = list.value ?? {};
  const { revocations = [], link_count = 0, total_count: revokedCount = 0 } = revoked.value ?? {};
  return (
    <>
      <AccessForm result={result} setResult={setResult} onRevoked={showOutcome} />
      <div class="toolbar">
        <h2>{list.value && formatCount(total_count, list.query ? "matching viewing" : "viewing")}</h2>
        {list.searchField}
      </div>
      <FailureMessage error={list.error ?? revoked.error} />
      <ul class="panel rows" aria-label="Viewings">
        {viewings.map((viewing) => (
          <ViewingRow key={viewing.viewing_key + viewing.host} viewing={viewing} onRevoked={showOutcome} />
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
            <RevokedMemberRow {...revocation} key={`${revocation.key} ${revocation.revoked_at_s}`} />
          ))}
          {revokedCount > revocations.length && (
            <li class="muted">and {revokedCount - revocations.length} more; search to find them</li>
          )}
        </ul>
      )}
    </>
  );
}
