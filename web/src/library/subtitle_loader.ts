import { PlayheadError, sleepFor, type Bytes, type Track } from "./api.js";
import type { AssRenderer, EngineContext } from "./engine.js";
import type { Timeline } from "./timeline.js";
import type { Viewing } from "./viewing.js";
import { parseSubtitleSegment, type AssScript, type AssSegment, type CueDescription } from "./webvtt.js";

const FORWARD_BUFFER_S = 20;
const RETRY_DELAY_MS = 1000;
const FONT_BUFFER_S = 5;
/** A late segment then delays no other. A browser has six connections to a host, and the rest are needed. */
const MAX_REQUEST_COUNT = 2;

/** The reply to `GET {base_url}/fonts` has each font after its size as a 32-bit big-endian number. */
function splitFonts(bytes: Bytes): Bytes[] {
  const fonts = [];
  for (let offset = 4; offset <= bytes.length; offset += fonts[fonts.length - 1].length + 4) {
    fonts.push(bytes.slice(offset, offset + new DataView(bytes.buffer).getUint32(offset - 4)));
  }
  return fonts.filter(({ length }) => length > 0);
}

/** Shows one subtitle track from the playhead on, until stop(). Playback never waits for it. */
export class SubtitleLoader {
  readonly track: Track;
  readonly #context: EngineContext;
  readonly #timeline: Timeline;
  readonly #viewing: Viewing;
  readonly #textTrack: TextTrack;
  readonly #assRendering = new AbortController();
  readonly #cues: VTTCue[] = [];
  readonly #loadedIndexes = new Set<number>();
  readonly #requests = new Map<number, AbortController>();
  /** Each segment repeats the cues that span it. */
  readonly #cueKeys = new Set<string>();
  #assRenderer?: Promise<AssRenderer | undefined>;
  #rendererWithoutFonts?: AssRenderer;
  #showsCues = true;
  #isStopped = false;

  constructor(context: EngineContext, timeline: Timeline, viewing: Viewing, track: Track, textTrack: TextTrack) {
    this.#context = context;
    this.#timeline = timeline;
    this.#viewing = viewing;
    this.track = track;
    this.#textTrack = textTrack;
  }

  /** Gives up the segments that the playhead has left, and requests those that follow it. */
  update(): void {
    const positionS = this.#context.playhead.getPositionS();
    const firstIndex = this.#timeline.findIndex(positionS);
    const lastIndex = this.#timeline.findIndex(positionS + FORWARD_BUFFER_S);
    const indexes = Array.from({ length: lastIndex - firstIndex + 1 }, (_, offset) => firstIndex + offset)
      .filter((index) => !this.#loadedIndexes.has(index) && !this.#isStopped)
      .slice(0, MAX_REQUEST_COUNT);
    for (const [index, request] of this.#requests) {
      if (!indexes.includes(index)) {
        request.abort();
        this.#requests.delete(index);
      }
    }
    indexes.filter((index) => !this.#requests.has(index)).forEach((index) => void this.#loadSegment(index));
    this.#loadFonts();
    // This adds new cues, and those that WebKit has discarded because it began to load the track element.
    this.#showCues(this.#showsCues);
  }

  stop(): void {
    this.#isStopped = true;
    this.#assRendering.abort();
    this.update();
    this.#showCues(false);
  }

  async #loadSegment(index: number): Promise<void> {
    const request = new AbortController();
    this.#requests.set(index, request);
    try {
      const bytes = await this.#viewing.fetchResource(`${this.track.id}/${index}.vtt`, request.signal);
      request.signal.throwIfAborted();
      const { cues, ass } = parseSubtitleSegment(new TextDecoder().decode(bytes));
      cues.filter((cue) => this.#isNew(cue)).forEach((cue) => this.#addCue(cue));
      if (ass) {
        void this.#addAssEvents(ass);
      }
      this.#loadedIndexes.add(index);
    } catch (error) {
      // A segment that cannot be made has no cues. An error of the whole viewing also reaches the video's loader.
      if (PlayheadError.from(error).code === "source_damaged") {
        this.#loadedIndexes.add(index);
      } else {
        await sleepFor(RETRY_DELAY_MS);
      }
    }
    if (!request.signal.aborted) {
      this.#requests.delete(index);
      this.update();
    }
  }

  #isNew(cue: object): boolean {
    const count = this.#cueKeys.size;
    return this.#cueKeys.add(JSON.stringify(cue)).size > count;
  }

  #addCue({ id, startS, endS, isAtTop, text }: CueDescription): void {
    const cue = Object.assign(new VTTCue(startS, endS, text), { id }, isAtTop && { line: 0 });
    this.#cues.push(cue);
  }

  #showCues(showsCues: boolean): void {
    this.#showsCues = showsCues;
    this.#cues
      .filter((cue) => (cue.track !== null) !== showsCues)
      .forEach((cue) => (showsCues ? this.#textTrack.addCue(cue) : this.#textTrack.removeCue(cue)));
  }

  /** The plain cues show until the renderer has drawn, and return if it fails. */
  async #addAssEvents(segment: AssSegment): Promise<void> {
    const events = segment.events.filter((event) => this.#isNew(event));
    const { signal } = this.#assRendering;
    try {
      const renderer = await (this.#assRenderer ??= this.#startAssRenderer(segment));
      if (renderer && !signal.aborted) {
        await renderer.addEvents(events);
        signal.throwIfAborted();
        this.#showCues(false);
      }
    } catch {
      this.#returnToCues();
    }
  }

  #returnToCues(): void {
    this.#assRendering.abort();
    this.#showCues(!this.#isStopped);
  }

  /** Fonts can be larger than a minute of video, so they wait until the buffer can spare the link. */
  #loadFonts(): void {
    const renderer = this.#rendererWithoutFonts;
    if (renderer && this.#context.playhead.getSecondsToStall() >= FONT_BUFFER_S) {
      this.#rendererWithoutFonts = undefined;
      this.#viewing
        .fetchResource("fonts", this.#assRendering.signal)
        .then(splitFonts, () => [])
        .then((fonts) => renderer.addFonts(fonts))
        .catch(() => this.#returnToCues());
    }
  }

  async #startAssRenderer(script: AssScript): Promise<AssRenderer | undefined> {
    const renderer = await this.#context.createAssRenderer?.(this.#context.video, script, this.#assRendering.signal);
    this.#rendererWithoutFonts = script.has_fonts ? renderer : undefined;
    void renderer?.failed?.then(() => this.#returnToCues());
    return renderer;
  }
}
