import { getRetryDelayMs, PlayheadError, rankRenditions, sleepFor, type Track } from "./api.js";
import type { Engine, EngineContext, EngineStatus, TrackSelection } from "./engine.js";
import { isHostAnswering } from "./fleet_client.js";
import {
  closeViewing,
  fetchRevocation,
  getServerUrl,
  openViewing,
  type OpenReply,
  type OpenRequest,
} from "./viewing_api.js";
import { isWebKit } from "./webkit.js";

/** The browser does not tell a failed host from media that it cannot play, so this many links are tried in a row. */
const MAX_FAILURE_COUNT = 3;
/** A link that has played for less than this before its error has failed too. */
const MIN_PLAYING_DURATION_MS = 10_000;
/** The quality that lets the browser switch, and the rendition of such a link. */
const ADAPTIVE = "auto";
const HOST_CHECK_INTERVAL_MS = 500;
/** The link names its start position too, but a seek may have followed, and not every browser reads it. */
const START_TOLERANCE_S = 0.5;

/** TypeScript's DOM library lacks this member, which only Safari enables. */
type VideoWithAudioTracks = HTMLVideoElement & { audioTracks?: EventTarget & Iterable<{ enabled: boolean }> };

/** Plays a plain link with the browser's own HLS player. A chosen quality or another host needs another link. */
export class NativeEngine implements Engine {
  readonly #context: EngineContext;
  #rendition: string;
  #opening = new AbortController();
  #link?: OpenReply;
  #selection: TrackSelection = {};
  /** The only audio track of the link's playlist, in a browser that cannot choose among several. */
  #listedAudioTrack?: string;
  #failureCount = 0;
  /** When playback began after the latest error. */
  #playingSinceMs?: number;
  #isCheckingHost = false;
  /** An error pauses the video element, so this is its state before any error. */
  #wasPaused = true;
  #refusal?: PlayheadError;

  constructor(context: EngineContext) {
    const { playhead, signal } = context;
    const video: VideoWithAudioTracks = context.video;
    this.#context = context;
    this.#rendition = this.#selectRendition();
    const addListener = (target: EventTarget | undefined, name: string, listener: () => void): void =>
      target?.addEventListener(name, listener, { signal });
    addListener(video, "loadedmetadata", () => {
      // WebKit may seek to the link's own start position here, which a later seek() has outdated.
      if (!isWebKit()) {
        this.#adoptEarlySeek();
      }
      playhead.seekToStart(START_TOLERANCE_S);
    });
    addListener(video, "seeking", () => this.#recordSeekWithoutLink());
    addListener(video, "playing", () => (this.#playingSinceMs ??= performance.now()));
    addListener(video, "error", () => void this.#recoverFromError());
    addListener(video.textTracks, "addtrack", () => this.selectTracks(this.#selection));
    addListener(video.audioTracks, "addtrack", () => this.selectTracks(this.#selection));
    signal.addEventListener("abort", () => {
      playhead.startPositionS = playhead.getPositionS();
      this.#closeLink();
      video.removeAttribute("src");
      video.load();
    });
    video.disableRemotePlayback = false;
    void this.#openLink();
    // A link names only its own host.
    context.fleet.discoverServers().catch(() => undefined);
  }

  getStatus(): EngineStatus {
    const { film, video, selector } = this.#context;
    // The browser tells only the picture's size.
    const shown = rankRenditions(film).find(({ id, height }) =>
      this.#rendition === ADAPTIVE ? height === video.videoHeight : id === this.#rendition,
    );
    const rendition = shown?.id ?? selector.selectRendition(undefined, 0, performance.now());
    return { rendition, displayedRendition: rendition, refusal: this.#refusal };
  }

  getBaseUrl(): string | undefined {
    return this.#link?.base_urls[0];
  }

  findStartS(): undefined {
    return undefined;
  }

  seek(positionS: number): void {
    if (!this.#context.playhead.seek(positionS) || !this.#link) {
      this.#context.playhead.startPositionS = positionS;
    }
  }

  /** The browser lists the tracks of each kind in the order of the master playlist, which is that of the film. */
  selectTracks(selection: TrackSelection): void {
    this.#selection = selection;
    const video: VideoWithAudioTracks = this.#context.video;
    const findIndex = (kind: Track["kind"], id?: string): number =>
      this.#context.film.tracks
        .filter((track) => track.kind === kind && !track.is_bitmap)
        .findIndex((track) => track.id === id);
    const audioIndex = findIndex("audio", selection.audioTrack);
    [...(video.audioTracks ?? [])].forEach((track, index) => (track.enabled = index === audioIndex));
    const subtitleIndex = findIndex("subtitles", selection.subtitleTrack);
    [...video.textTracks]
      .filter(({ kind }) => kind !== "metadata" && kind !== "chapters")
      .forEach((track, index) => (track.mode = index === subtitleIndex ? "showing" : "disabled"));
  }

  update(): void {
    const { video } = this.#context;
    if (video.readyState === HTMLMediaElement.HAVE_NOTHING) {
      this.#adoptEarlySeek();
    }
    this.#wasPaused = video.error ? this.#wasPaused : video.paused;
    const rendition = this.#selectRendition();
    if (rendition !== this.#rendition || (this.#link && this.#listedAudioTrack !== this.#findAudioTrackToList())) {
      this.#rendition = rendition;
      void this.#openLink();
    } else if (this.#context.playhead.getState() === "waiting") {
      void this.#checkHost();
    }
  }

  #selectRendition(): string {
    const { selector } = this.#context;
    return selector.quality === ADAPTIVE ? ADAPTIVE : selector.selectRendition(undefined, 0, performance.now());
  }

  #adoptEarlySeek(): void {
    const earlySeekS = this.#context.playhead.findEarlySeekS();
    if (earlySeekS !== undefined) {
      this.seek(earlySeekS);
    }
  }

  /** While a link opens, the video element can seek in the previous link's media. The new link starts at that target. */
  #recordSeekWithoutLink(): void {
    const { video, playhead } = this.#context;
    if (!this.#link && video.readyState > HTMLMediaElement.HAVE_NOTHING) {
      // getPositionS() reads the video element only while startPositionS is undefined.
      playhead.startPositionS = undefined;
      playhead.startPositionS = playhead.getPositionS();
    }
  }

  #findAudioTrackToList(): string | undefined {
    return "audioTracks" in this.#context.video ? undefined : this.#selection.audioTrack;
  }

  #makeSourceUrl(link: OpenReply): string {
    const url = new URL(link.playlist_url ?? "");
    // With the position in its URL, Chromium would get playlists that begin there.
    url.search = isWebKit() ? url.search : "";
    if (this.#listedAudioTrack) {
      url.searchParams.set("audio", this.#listedAudioTrack);
    }
    return url.href;
  }

  /** A browser may retry a dead host for minutes without reporting an error. */
  async #checkHost(): Promise<void> {
    const link = this.#link;
    if (link && !this.#isCheckingHost) {
      this.#isCheckingHost = true;
      const isAnswering = async (): Promise<boolean> => {
        await sleepFor(HOST_CHECK_INTERVAL_MS);
        return this.#context.playhead.getState() !== "waiting" || isHostAnswering(getServerUrl(link.base_urls[0]));
      };
      if (!(await isAnswering()) && !(await isAnswering()) && link === this.#link) {
        void this.#openLink();
      }
      this.#isCheckingHost = false;
    }
  }

  async #openLink(): Promise<void> {
    const { video, film, fleet, playhead, onChange, onFailure } = this.#context;
    playhead.startPositionS = playhead.getPositionS();
    this.#closeLink();
    const { signal } = (this.#opening = new AbortController());
    const createRequest = (): OpenRequest => ({
      filmId: film.film_id,
      positionS: playhead.getPositionS(),
      range: playhead.startRange,
      rendition: this.#rendition,
      isPlain: true,
    });
    const recordRefusal = (error: PlayheadError): void => {
      this.#refusal = error;
      onChange();
    };
    try {
      const link = await openViewing(fleet, createRequest, recordRefusal, signal);
      if (link && signal.aborted) {
        closeViewing(link.base_urls);
      } else if (link) {
        // Setting `src` discards a queued `seeking` event.
        if (video.seeking) {
          this.#recordSeekWithoutLink();
        }
        [this.#link, this.#refusal] = [link, undefined];
        playhead.resolveStartRange(link.position_s);
        const paused = video.error ? this.#wasPaused : video.paused;
        this.#listedAudioTrack = this.#findAudioTrackToList();
        Object.assign(video, { src: this.#makeSourceUrl(link), playbackRate: video.playbackRate });
        if (!paused) {
          video.play().catch(() => undefined);
        }
      }
    } catch (error) {
      onFailure(PlayheadError.from(error));
    }
  }

  #closeLink(): void {
    this.#opening.abort();
    if (this.#link) {
      closeViewing(this.#link.base_urls);
      this.#link = undefined;
    }
  }

  async #recoverFromError(): Promise<void> {
    const { video, onFailure } = this.#context;
    if (!this.#link) {
      return;
    }
    const hasRecovered = performance.now() - (this.#playingSinceMs ?? Infinity) >= MIN_PLAYING_DURATION_MS;
    this.#failureCount = hasRecovered ? 1 : this.#failureCount + 1;
    this.#playingSinceMs = undefined;
    if (this.#failureCount >= MAX_FAILURE_COUNT) {
      onFailure(PlayheadError.createFatal("playback_failed", `native HLS failed: ${video.error?.message ?? ""}`));
      return;
    }
    const { signal } = this.#opening;
    const [revocation] = await Promise.all([
      fetchRevocation(this.#link.base_urls[0]),
      sleepFor(getRetryDelayMs(this.#failureCount)),
    ]);
    if (signal.aborted) {
      return;
    }
    if (revocation) {
      onFailure(revocation);
    } else {
      await this.#openLink();
    }
  }
}
