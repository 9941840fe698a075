-- A wrk script that makes the scorer's call over HTTP, on the unverified keys of workloads/scorer/workload.yaml
-- (docs/internals/benchmarks.md). Each thread sends to one of the nodes in VELOCITY_URLS. Arguments: the number of cards,
-- and the pause in milliseconds before each request of a connection.
local ffi = require("ffi")

local MERCHANT_COUNT = 100000
local MERCHANTS_PER_CARD = 30
local HOT_MERCHANT_SHARE = 0.05
local HEAD = "POST /v1/streams/transactions/events?features=scorer HTTP/1.1\r\nHost: 127.0.0.1\r\n"
    .. "Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"

local thread_count = 0

function setup(thread)
    local addresses = {}
    for host, port in os.getenv("VELOCITY_URLS"):gmatch("//([^: ]+):(%d+)") do
        table.insert(addresses, wrk.lookup(host, port)[1])
    end
    thread.addr = addresses[thread_count % #addresses + 1]
    thread_count = thread_count + 1
    thread:set("thread_number", thread_count)
end

local card_count, pause_millis, id_prefix
local event_count = 0

function init(arguments)
    card_count, pause_millis = tonumber(arguments[1]), tonumber(arguments[2])
    math.randomseed(os.time() + thread_number)
    id_prefix = string.format("%08x-%04x-4000-8000-", os.time(), thread_number)
end

function delay()
    return math.random(0, 2 * pause_millis)
end

-- As KeySpace names a key that is the same in every run.
local function format_key(number)
    return tostring(ffi.new("int64_t", number) * 2654435761LL % 1000000000000000LL + 4000000000000000LL):sub(1, 16)
end

function request()
    event_count = event_count + 1
    local card = math.random(0, card_count - 1)
    local merchant = math.random() < HOT_MERCHANT_SHARE and 0
        or 1 + (card * 7919 + math.random(MERCHANTS_PER_CARD) * 104729) % (MERCHANT_COUNT - 1)
    local channel = math.random() < 0.5 and '"pos"' or string.format('"online","device":"d%s"', format_key(card))
    local body = string.format(
        '{"id":"%s%012x","time":%d000,"decision":"authorize","fields":{"account":"a%s","card":"%s","merchant":"%s",'
            .. '"amount":%d,"country":"US","channel":%s}}',
        id_prefix, event_count, os.time(), format_key(card - card % 2), format_key(card), format_key(merchant),
        math.random(100, 10000), channel)
    return string.format(HEAD, #body, body)
end

-- The last line has the calls, the failed ones among them, and the median and p99 in milliseconds.
function done(summary, latency)
    print(summary.requests, summary.errors.status, latency:percentile(50) / 1000, latency:percentile(99) / 1000)
end
