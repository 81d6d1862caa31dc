// Adds to a counter in a conditional write, and receives the change from a watch.
// In this directory: npm install && npm run build && node target/build/example.js CLIENT_YAML

import { randomBytes } from "node:crypto";
import { existsSync, readFileSync } from "node:fs";
import { dirname, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { credentials, loadPackageDefinition, Metadata } from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import { parse } from "yaml";
import type { ProtoGrpcType } from "./target/types/kopra.js";
import type { ConditionalWrite } from "./target/types/kopra/v1/ConditionalWrite.js";
import type { KopraClient } from "./target/types/kopra/v1/Kopra.js";
import type { Request } from "./target/types/kopra/v1/Request.js";
import type { Response__Output as Response } from "./target/types/kopra/v1/Response.js";

const PROTO_DIRECTORY = "../../kopra-api/src/main/proto";
const GROUP_ID = "example/node";
const MAX_ATTEMPTS = 20;
const RETRY_DELAY_MILLIS = 200;
// Above the node's default timeout of 10 s, so that the node answers first.
const CALL_TIMEOUT_MILLIS = 12_000;
// These codes decide every copy of a commit. Any other failure leaves an earlier copy undecided.
const FINAL_CODES = [
  "STALE_POSITION",
  "CONDITION_FAILED",
  "PROCEDURE_FAILED",
  "LIMIT_EXCEEDED",
  "INVALID_REQUEST",
  "TRANSACTION_UNDONE",
];
// A retry does not help with these. They are a refusal unless an earlier copy is undecided.
const PERSISTENT_CODES = ["PERMISSION_DENIED", "PROCEDURE_TIMEOUT"];
// A response can have 24 MiB, and gRPC's default limit is 4 MiB.
const CHANNEL_OPTIONS = { "grpc.max_receive_message_length": 24 << 20 };
const BOOT_ID_FILE = "/proc/sys/kernel/random/boot_id";

// Always send this with `sentNanos`: a node that shares this kernel, and so its clock, must not trust that timestamp.
const callMetadata = new Metadata();
callMetadata.set("kopra-boot-id", existsSync(BOOT_ID_FILE) ? readFileSync(BOOT_ID_FILE, "utf8").trim() : "");

function openClient(configFile: string): KopraClient {
  const config = parse(readFileSync(configFile, "utf8"));
  const readPem = (name: string) => readFileSync(resolve(dirname(configFile), config.tls[name]));
  // 64-bit values are strings, because a Number would round a history id.
  const options = { includeDirs: [PROTO_DIRECTORY], longs: String, enums: String, defaults: true };
  const api = loadPackageDefinition(loadSync("kopra/v1/kopra.proto", options)) as unknown as ProtoGrpcType;
  const tls = credentials.createSsl(readPem("ca"), readPem("key"), readPem("certificate"));
  return new api.kopra.v1.Kopra(config.seeds[config.site][0], tls, CHANNEL_OPTIONS);
}

// A group's suggested time minus the monotonic time. It dates transaction ids if the wall clock is behind.
let monotonicOffsetMillis = 0;

function generateTransactionId(): Buffer {
  const id = randomBytes(16);
  id.writeUIntBE(Math.max(Date.now(), Math.ceil(performance.now() + monotonicOffsetMillis)), 0, 6);
  return id;
}

function executeRequest(client: KopraClient, request: Request): Promise<Response | Error> {
  // A second clock lets the node serve current reads without asking other sites.
  const sentNanos = String(process.hrtime.bigint());
  return new Promise((complete) =>
    client.Execute({ ...request, sentNanos }, callMetadata, { deadline: Date.now() + CALL_TIMEOUT_MILLIS }, (error, response) => complete(error ?? response!)),
  );
}

function isFinalRefusal(code: string, position: string): boolean {
  return FINAL_CODES.includes(code) || (code === "PERMISSION_DENIED" && position !== "0");
}

/** Resends the write with one id until it is decided, so it applies at most once. */
async function commitWrite(client: KopraClient, conditionalWrite: ConditionalWrite): Promise<Response> {
  let transactionId = generateTransactionId();
  let failure: string | undefined;
  let isResend = false;
  for (let attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
    const commit = { transactionId, isResend, conditionalWrite };
    const response = await executeRequest(client, { groupId: GROUP_ID, commit });
    if (response instanceof Error) {
      failure = response.message;
      isResend = true;
    } else if (response.error === null || isFinalRefusal(response.error.code, response.position) || (!isResend && PERSISTENT_CODES.includes(response.error.code))) {
      return checkResponse(response);
    } else {
      failure = response.error.message;
      isResend ||= response.error.code === "OUTCOME_UNKNOWN";
      if (response.error.code === "TRANSACTION_ID_TOO_OLD" && !isResend) {
        monotonicOffsetMillis = Number(response.error.minTransactionTimeMillis) - performance.now();
        transactionId = generateTransactionId();
      }
    }
    await sleep(RETRY_DELAY_MILLIS);
  }
  throw new Error(`${isResend ? "The outcome is unknown" : "The write had no effect"} after ${MAX_ATTEMPTS} attempts: ${failure}`);
}

/** Returns a response with the group's current position and history id. */
async function readPosition(client: KopraClient): Promise<Response> {
  let failure: string | undefined;
  for (let attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
    const response = await executeRequest(client, { groupId: GROUP_ID, read: {} });
    if (response instanceof Error) {
      failure = response.message;
    } else if (response.error === null || [...FINAL_CODES, ...PERSISTENT_CODES].includes(response.error.code)) {
      return checkResponse(response);
    } else {
      failure = response.error.message;
    }
    await sleep(RETRY_DELAY_MILLIS);
  }
  throw new Error(`The read failed ${MAX_ATTEMPTS} times: ${failure}`);
}

function checkResponse(response: Response): Response {
  if (response.error !== null) {
    throw new Error(`${response.error.code}: ${response.error.message}`);
  }
  return response;
}

async function printNextChange(client: KopraClient, read: Response): Promise<void> {
  const stream = client.Watch({ groupId: GROUP_ID, watch: { afterPosition: read.position, historyId: read.historyId } }, callMetadata);
  for await (const response of stream) {
    for (const change of checkResponse(response).changes) {
      const row = change.mutations[0].put!;
      console.log(`position ${change.position}: ${row.key} = ${row.value.readBigInt64BE()}`);
      stream.cancel();
      return;
    }
  }
}

const client = openClient(process.argv[2]);
const read = await readPosition(client);
await commitWrite(client, { steps: [{ add: { key: Buffer.from("visits"), delta: 1 } }] });
await printNextChange(client, read);
client.close();
