-- The wrk script of benchmarks/http. Each thread sends to one node. Arguments: mode (single, batch or read), key prefix,
-- batch size, and for reads the number of complete cards per thread.
--
-- Within a block of events a thread visits each of the block's new cards EVENTS_PER_CARD times, so every card of a
-- finished block has a known count and sum.
local CARDS_PER_BLOCK = 256
local EVENTS_PER_CARD = 4
local EVENTS_PER_BLOCK = CARDS_PER_BLOCK * EVENTS_PER_CARD
local AMOUNT = 1250
local MERCHANT_COUNT = 100000
local STREAM_PATH = "/v1/streams/transactions"
local EXPECTED_AGGREGATES = string.format('"count_5m":%d,"spend_5m":%d}', EVENTS_PER_CARD, EVENTS_PER_CARD * AMOUNT)

local threads = {}

function setup(thread)
    local addresses = {}
    for host, port in os.getenv("VELOCITY_URLS"):gmatch("//([^: ]+):(%d+)") do
        table.insert(addresses, wrk.lookup(host, port)[1])
    end
    table.insert(threads, thread)
    thread.addr = addresses[#threads]
    thread:set("thread_number", #threads)
    thread:set("thread_count", #addresses)
end

local mode, prefix, batch_size, card_count
local event_number = 0

function init(arguments)
    mode, prefix, batch_size, card_count = arguments[1], arguments[2], tonumber(arguments[3]), tonumber(arguments[4])
    success_count, failure_count, wrong_count = 0, 0, 0
    math.randomseed(thread_number)
end

local function format_event()
    event_number = event_number + 1
    local card = math.floor(event_number / EVENTS_PER_BLOCK) * CARDS_PER_BLOCK + event_number % CARDS_PER_BLOCK
    -- Log-uniform, so a few merchants get much of the traffic.
    local merchant = math.floor(MERCHANT_COUNT ^ math.random())
    return string.format('{"id":"%s-%d-%d","fields":{"card":"%s-%d-%d","merchant":"m%d","amount":%d}}',
        prefix, thread_number, event_number, prefix, thread_number, card, merchant, AMOUNT)
end

local function format_post(path, body)
    return string.format(
        "POST %s%s HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
        STREAM_PATH, path, #body, body)
end

function request()
    if mode == "single" then
        return format_post("/events", format_event())
    elseif mode == "batch" then
        local events = {}
        for index = 1, batch_size do
            events[index] = format_event()
        end
        return format_post("/events/batch", '{"events":[' .. table.concat(events, ",") .. "]}")
    end
    -- wrk discards the first request that it generates, so the cards of that request's blocks are incomplete.
    local first_card = (math.floor(batch_size / EVENTS_PER_BLOCK) + 1) * CARDS_PER_BLOCK
    assert(card_count > first_card, "too few events were appended, or some failed, so no card has a known count")
    return string.format("GET %s/keys/card/%s-%d-%d HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n",
        STREAM_PATH, prefix, math.random(thread_count), math.random(first_card, card_count - 1))
end

local function count_answers(body)
    local count, position = 0, body:find('"token"', 1, true)
    while position do
        count, position = count + 1, body:find('"token"', position + 1, true)
    end
    return count
end

function response(status, _, body)
    local expected_count = mode == "batch" and batch_size or 1
    local answer_count = status == 200 and count_answers(body) or 0
    if mode == "read" and answer_count == 1 and not body:find(EXPECTED_AGGREGATES, 1, true) then
        wrong_count = wrong_count + 1
        return
    end
    if answer_count < expected_count and not success_count_before_failure then
        success_count_before_failure = success_count
    end
    success_count = success_count + answer_count
    failure_count = failure_count + expected_count - answer_count
end

-- Prints: successes, rate, p50, p99 and maximum in ms, failures, wrong answers, complete cards per thread.
function done(summary, latency)
    local errors = summary.errors
    local successes, failures, wrong = 0, errors.connect + errors.read + errors.write + errors.timeout, 0
    local acknowledged_count = math.huge
    for _, thread in ipairs(threads) do
        successes = successes + thread:get("success_count")
        failures = failures + thread:get("failure_count")
        wrong = wrong + thread:get("wrong_count")
        acknowledged_count = math.min(
            acknowledged_count, thread:get("success_count_before_failure") or thread:get("success_count"))
    end
    -- Answers arrive out of order, so only the first half counts as complete.
    local complete_card_count = math.floor(acknowledged_count / 2 / EVENTS_PER_BLOCK) * CARDS_PER_BLOCK
    print(string.format("%d %d %.1f %.1f %.1f %d %d %d", successes, successes * 1e6 / summary.duration,
        latency:percentile(50) / 1000, latency:percentile(99) / 1000, latency.max / 1000, failures, wrong,
        complete_card_count))
end
