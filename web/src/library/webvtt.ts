/** Reads the WebVTT segments that the proxy writes. */

export interface CueDescription {
  id: string;
  startS: number;
  endS: number;
  isAtTop: boolean;
  text: string;
}

export interface AssEvent {
  start_ms: number;
  end_ms: number;
  /** As in a Matroska block: ReadOrder, Layer, Style, Name, MarginL, MarginR, MarginV, Effect and Text. */
  fields: string;
}

export interface AssScript {
  /** The script without its events. */
  header: string;
  /** Whether the film has attachments or files that may be fonts. */
  has_fonts: boolean;
}

export interface AssSegment extends AssScript {
  events: AssEvent[];
}

export interface SubtitleSegment {
  cues: CueDescription[];
  ass?: AssSegment;
}

const ASS_NOTE_PREFIX = 'NOTE {"ass":';
const CUE_PATTERN = /^(?:([^\n]*)\n)??([\d:.]+) --> ([\d:.]+)([^\n]*)\n?(.*)$/s;

function parseTimeS(text: string): number {
  return text.split(":").reduce((timeS, part) => 60 * timeS + Number(part), 0);
}

export function parseSubtitleSegment(text: string): SubtitleSegment {
  const segment: SubtitleSegment = { cues: [] };
  for (const block of text.trimEnd().split(/\n{2,}/)) {
    const match = CUE_PATTERN.exec(block);
    if (block.startsWith(ASS_NOTE_PREFIX)) {
      segment.ass = (JSON.parse(block.slice(block.indexOf("{"))) as SubtitleSegment).ass;
    } else if (match) {
      const [id, start, end, settings, payload] = match.slice(1).map((group?: string) => group ?? "");
      const isAtTop = settings.includes("line:0");
      segment.cues.push({ id, startS: parseTimeS(start), endS: parseTimeS(end), isAtTop, text: payload });
    }
  }
  return segment;
}
