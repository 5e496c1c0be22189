// What the program tells the page. The Go types of the same names say what the fields mean.
import type * as GeoJSON from "geojson";

declare global {
  const pmtiles: typeof import("pmtiles");
  const protomapsL: typeof import("protomaps-leaflet");

  interface CrewReport {
    kind: "position" | "sos" | "safe" | "note" | "marker" | "photo";
    sender: string;
    call_sign?: string;
    alert?: string;
    text?: string;
    photo?: string;
    cursor?: string;
    fix_age_s?: number;
    may_be_older?: boolean;
    made_ms?: number;
    time?: string;
    sent?: string;
  }

  interface Entry {
    seq: number;
    name?: string;
    feature?: GeoJSON.Feature;
    removed?: boolean;
    recovered?: boolean;
    urgent?: boolean;
    unsure?: boolean;
    doubt?: {why: string};
    report?: CrewReport;
  }

  interface Answer {
    time: string;
    text?: string;
  }

  interface Notice {
    key: string;
    seq: number;
    time?: string;
    text: string;
    link?: string;
    chat?: boolean;
    series?: boolean;
    feed?: boolean;
    withdrawn?: boolean;
  }

  interface Alert {
    may_be_older?: boolean;
    name?: string;
    mark?: string;
    all_clear?: boolean;
    answers?: Answer[];
    key: string;
    text: string;
    seq: number;
    cursor: string;
    time?: string;
    made_ms?: number;
    sent_at?: number;
    call?: string;
    until?: string;
    feature?: string;
    sender?: string;
    cancels?: string;
    for_crew?: boolean;
    unseen?: boolean;
    may_repeat?: boolean;
    for_others?: boolean;
    alarm?: object;
    shared?: boolean;
    removal?: boolean;
    said_over_by?: string;
    device?: string;
    astray?: "unconfirmed" | "withdrawn";
    leave?: "unsure" | "sure";
    dismissed?: boolean;
    replaced?: boolean;
    expired?: boolean;
    owed?: string;
    receipt?: "saved" | "confirmed" | "refused";
  }

  interface Message {
    key: string;
    kind: "sos" | "safe" | "note";
    text?: string;
    time: string;
    placed: boolean;
    parts: {status: "unsent" | "queued" | "accepted" | "replaced" | "former", reason?: string, crews?: number}[];
  }

  interface Fix {
    lat: number;
    lon: number;
    accuracy_m?: number;
    age_s: number;
    trouble?: string;
  }

  interface Changes {
    edition: string;
    call_sign?: string;
    revision: number;
    seq: number;
    features: Record<string, Entry>;
    whole?: boolean;
    alerts?: Alert[];
    calls?: string[];
    alerts_held?: number;
    alerts_dropped?: number;
    receipts?: {saved?: number, confirmed?: number, refused?: number, missed?: number};
    sent?: Message[];
    spent?: string[];
    sos?: {made_ms: number, answers?: Answer[]};
    sos_removed?: boolean;
    here?: Fix;
    clock?: {reached: string};
    gaps?: {after: string, through: number, gone?: boolean}[];
    orders?: {lost?: boolean};
    skipped?: number;
    bad?: number;
    last_bad?: string;
    left_out?: number;
    old_reports_gone?: boolean;
    connected?: boolean;
    stale_s: number | null;
    post_wait_s: number;
    backlog?: number;
    has_orders?: boolean;
    unsaved?: string;
    sent_damaged?: boolean;
    name?: string;
    post?: string;
    state?: string;
    accepting?: boolean;
    reason?: string;
    awaited?: string[];
    post_contact?: string;
    may_be_at?: string;
    previous_post?: string;
    post_changed_s: number;
  }

  interface BaseMap {
    name: string;
    path: string;
    size: number;
    version: string;
  }

  /** Receipts is the node's own answer. A list of orders has only their counts. */
  interface Receipts {
    seq: number;
    counts: {acknowledged: number, received: number, missing: number, off_duty?: number};
    gathering?: boolean;
    to_unsure?: boolean;
    first_post?: "acknowledged" | "received" | "missing";
    received?: string[];
    missing?: string[];
    off_duty?: string[];
  }
}
