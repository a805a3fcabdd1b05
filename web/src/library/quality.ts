import { SOURCE_RENDITION, type VideoRendition } from "./api.js";
import type { Transfer } from "./viewing.js";

/** Assumed until the first transfer has been measured. It selects 720p. */
const INITIAL_BITS_PER_SECOND = 4_500_000;
/** A wrong guess of `source` wastes no encoder, so more is assumed for it. */
const INITIAL_SOURCE_BITS_PER_SECOND = 15_000_000;
const TRANSFER_WINDOW_SIZE = 3;
/** A transfer below both limits measures latency too, so it may only raise the estimate. */
const MIN_TRANSFER_BYTES = 50_000;
const LONG_TRANSFER_S = 1;
/** The shares of the throughput that a rendition may need to be selected, and to be kept. */
const SELECT_UTILIZATION = 0.7;
const KEEP_UTILIZATION = 0.9;
/** The buffer that must cover the start of a higher rendition's encoder. */
const AUTOMATIC_UPSWITCH_BUFFER_S = 10;
const MANUAL_UPSWITCH_BUFFER_S = 4;
/** `source` has no encoder to start, so it needs less. */
const SOURCE_UPSWITCH_BUFFER_S = 6;
/** About how much longer than `source` a transcode takes to make its first segment. */
const ENCODER_START_S = 0.3;
/** After a first segment that took longer, the next starts use a rendition that is quicker to encode. */
const SLOW_START_S = 0.5;
const EXCLUSION_DURATION_MS = 60_000;
const MANUAL_RETRY_DELAY_MS = 5000;
/** Automatic quality leaves a rendition that has stalled on its encoder this often within EXCLUSION_DURATION_MS. */
const MAX_ENCODER_STALL_COUNT = 3;

type Measurement = Pick<Transfer, "byteCount" | "durationS">;

function sumMeasurements(measurements: Measurement[]): Measurement {
  const sumField = (key: keyof Measurement): number => measurements.reduce((sum, each) => sum + each[key], 0);
  return { byteCount: sumField("byteCount"), durationS: sumField("durationS") };
}

function getBitsPerSecond(measurements: Measurement[]): number {
  const { byteCount, durationS } = sumMeasurements(measurements);
  return (8 * byteCount) / durationS;
}

/** Selects the video rendition. Hold time causes no switch, so a slow swarm never starts another encoder. */
export class QualitySelector {
  readonly #renditions: VideoRendition[];
  #quality = "auto";
  #transfers: Measurement[] = [];
  /** The small transfers since the latest entry of `#transfers`. */
  #smallTransfers: Measurement[] = [];
  #abandonedCount = 0;
  #sourceAvoidedUntilMs = -Infinity;
  #startHoldsS: number[] = [];
  #encoderStalls: { rendition: string; timeMs: number }[] = [];
  /** The time until which each rendition is avoided. */
  readonly #exclusions = new Map<string, number>();

  /** `renditions` is ordered from the highest quality to the lowest. */
  constructor(renditions: VideoRendition[]) {
    this.#renditions = renditions;
  }

  /** A rendition id, or "auto". */
  get quality(): string {
    return this.#quality;
  }

  /** An excluded rendition that the viewer selects is tried again. */
  set quality(quality: string) {
    this.#quality = quality;
    this.#exclusions.delete(quality);
    this.#abandonedCount = 0;
    this.#sourceAvoidedUntilMs = -Infinity;
  }

  /** A long transfer replaces the earlier ones, so a drop in bandwidth is detected before that transfer ends. */
  recordTransfer(transfer: Transfer): void {
    if (transfer.isStreamed) {
      return;
    }
    if (transfer.durationS >= LONG_TRANSFER_S) {
      this.#setTransfers([transfer]);
    } else if (transfer.isComplete && transfer.byteCount >= MIN_TRANSFER_BYTES) {
      this.#setTransfers([...this.#transfers, transfer]);
    } else if (transfer.isComplete) {
      this.#smallTransfers.push(transfer);
      const sum = sumMeasurements(this.#smallTransfers);
      if (sum.byteCount >= MIN_TRANSFER_BYTES) {
        const isFaster = getBitsPerSecond([sum]) > this.estimateBitsPerSecond(SOURCE_RENDITION);
        this.#setTransfers(isFaster ? [...this.#transfers, sum] : this.#transfers);
      }
    }
  }

  #setTransfers(transfers: Measurement[]): void {
    this.#transfers = transfers.slice(-TRANSFER_WINDOW_SIZE);
    this.#smallTransfers = [];
  }

  /** Call it with the time for which the first segment after an open or a seek was held. */
  recordStart(holdS: number): void {
    this.#startHoldsS = [...this.#startHoldsS, holdS].slice(-TRANSFER_WINDOW_SIZE);
  }

  /** Limits the selection for a while to the renditions that an overloaded proxy offers, if it offers any. */
  restrictRenditions(availableIds: string[], nowMs: number): void {
    if (this.#renditions.some(({ id }) => availableIds.includes(id))) {
      this.#exclusions.clear();
      this.#excludeRenditions(({ id }) => !availableIds.includes(id), nowMs);
    }
  }

  /** Avoids `source` for a while, whatever else is excluded, because a browser cannot show it at the playhead. */
  avoidSource(nowMs: number): void {
    this.#sourceAvoidedUntilMs = nowMs + EXCLUSION_DURATION_MS;
  }

  /** A switch that has been late takes over at the end of the buffer, where its encoder has the most time. */
  shouldReplaceBuffer(rendition: string): boolean {
    return rendition === this.#quality && this.#abandonedCount === 0;
  }

  /** Returns to `previousId` for a while, unless the switch to `nextId` was forced by the link or by a refusal. */
  abandonSwitch(previousId: string, nextId: string, nowMs: number): void {
    const getDirection = (id: string): number => Math.sign(this.#getRank(id) - this.#getRank(previousId));
    if ((getDirection(nextId) < 0 || nextId === this.#quality) && !this.#isExcluded(previousId, nowMs)) {
      // The viewer is waiting for a manual switch, which may only have lacked buffer.
      const manualDelayMs = Math.min(MANUAL_RETRY_DELAY_MS * 2 ** this.#abandonedCount++, EXCLUSION_DURATION_MS);
      const durationMs = nextId === this.#quality ? manualDelayMs : EXCLUSION_DURATION_MS;
      this.#excludeRenditions(({ id }) => getDirection(id) === getDirection(nextId), nowMs, durationMs);
    }
  }

  /** Call it for each second in which playback stalls because the encoder of `rendition` is behind. */
  recordEncoderStall(rendition: string, nowMs: number): void {
    this.#encoderStalls = [...this.#encoderStalls, { rendition, timeMs: nowMs }].filter(
      (stall) => stall.rendition === rendition && stall.timeMs > nowMs - EXCLUSION_DURATION_MS,
    );
    const rank = this.#getRank(rendition);
    const isLowest = rank === this.#renditions.length - 1;
    if (this.#encoderStalls.length >= MAX_ENCODER_STALL_COUNT && this.#quality === "auto" && !isLowest) {
      // `source` needs no encoder, so it stays a candidate.
      this.#excludeRenditions(
        ({ id }) => id === rendition || (id !== SOURCE_RENDITION && this.#getRank(id) < rank),
        nowMs,
      );
    }
  }

  /** `secondsToStall` is the time for which the buffer lasts: Infinity if playback does not consume it. */
  selectRendition(currentId: string | undefined, secondsToStall: number, nowMs: number): string {
    const manual = this.#renditions.find(({ id }) => id === this.#quality);
    const candidates = this.#listCandidates(manual, nowMs);
    const fitsLink = (rendition: VideoRendition, utilization: number): boolean =>
      rendition.bits_per_second <= (manual?.bits_per_second ?? utilization * this.estimateBitsPerSecond(rendition.id));
    const best =
      candidates.find((rendition) => rendition === manual) ??
      candidates.find((rendition) => fitsLink(rendition, SELECT_UTILIZATION)) ??
      candidates[candidates.length - 1];
    const current = candidates.find(({ id }) => id === currentId);
    if (!current) {
      return best.id;
    }
    const automaticBufferS = best.id === SOURCE_RENDITION ? SOURCE_UPSWITCH_BUFFER_S : AUTOMATIC_UPSWITCH_BUFFER_S;
    const shouldSwitch =
      this.#getRank(best.id) < this.#getRank(current.id)
        ? secondsToStall >= (manual ? MANUAL_UPSWITCH_BUFFER_S : automaticBufferS)
        : manual !== undefined || !fitsLink(current, KEEP_UTILIZATION);
    return shouldSwitch ? best.id : current.id;
  }

  /** Returns the link's throughput. Until it has been measured, the guess depends on the rendition. */
  estimateBitsPerSecond(id: string): number {
    if (this.#transfers.length === 0) {
      return id === SOURCE_RENDITION ? INITIAL_SOURCE_BITS_PER_SECOND : INITIAL_BITS_PER_SECOND;
    }
    return getBitsPerSecond(this.#transfers);
  }

  /** Returns the rendition for an empty buffer. `source` would transfer `leadByteCount` before its picture moves. */
  selectStartRendition(leadByteCount: number, nowMs: number): string {
    const id = this.selectRendition(undefined, 0, nowMs);
    const leadS = (8 * leadByteCount) / this.estimateBitsPerSecond(id);
    const isSlow =
      id === SOURCE_RENDITION ? leadS > ENCODER_START_S : this.#startHoldsS.some((holdS) => holdS > SLOW_START_S);
    if (this.#quality !== "auto" || !isSlow) {
      return id;
    }
    const maxBitsPerSecond = SELECT_UTILIZATION * Math.min(INITIAL_BITS_PER_SECOND, this.estimateBitsPerSecond(id));
    const isQuick = ({ id, bits_per_second }: VideoRendition): boolean =>
      id !== SOURCE_RENDITION && bits_per_second <= maxBitsPerSecond;
    return this.#listCandidates(undefined, nowMs).find(isQuick)?.id ?? id;
  }

  /** A transcode with more bits than `source` is worse in every way, so only the viewer may select it. */
  #listCandidates(manual: VideoRendition | undefined, nowMs: number): VideoRendition[] {
    const playable = this.#renditions.filter(
      ({ id }) => id !== SOURCE_RENDITION || nowMs >= this.#sourceAvoidedUntilMs,
    );
    const available = playable.filter(({ id }) => !this.#isExcluded(id, nowMs));
    const allowed = [available, playable].find(({ length }) => length > 0) ?? this.#renditions;
    const source = allowed.find(({ id }) => id === SOURCE_RENDITION);
    return source && !manual
      ? allowed.filter((rendition) => rendition === source || rendition.bits_per_second < source.bits_per_second)
      : allowed;
  }

  #excludeRenditions(
    isAffected: (rendition: VideoRendition) => boolean,
    nowMs: number,
    durationMs = EXCLUSION_DURATION_MS,
  ): void {
    for (const { id } of this.#renditions.filter(isAffected)) {
      this.#exclusions.set(id, nowMs + durationMs);
    }
  }

  #isExcluded(id: string, nowMs: number): boolean {
    return nowMs < (this.#exclusions.get(id) ?? -Infinity);
  }

  /** 0 is the highest quality. */
  #getRank(renditionId: string): number {
    return this.#renditions.findIndex(({ id }) => id === renditionId);
  }
}
