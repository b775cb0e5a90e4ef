-- Runs commands together with their keys' labels. It judges no label: it only checks that each key
-- still has one that the client has judged. Script.java writes ARGV, and Stored.java has the formats.
local call, pcall, sub, pack, unpack_from = redis.call, redis.pcall, string.sub, struct.pack, struct.unpack
local SUFFIX = '\0pmesh'
local HEAD = 12
local SIZE_OF = {hash = 'HLEN', list = 'LLEN', set = 'SCARD', zset = 'ZCARD'}
local EXACT = 2 ^ 53
local UNSUMMED = '\0\0\0\0'
local LONGEST_SUMMED = 32

-- CRC-32C, four bits at a time. Lua is too slow for more than a counter's digits.
local NIBBLES
local function checksum(body)
  if #body > LONGEST_SUMMED then return UNSUMMED end
  NIBBLES = NIBBLES or {
    0x00000000, 0x105ec76f, 0x20bd8ede, 0x30e349b1, 0x417b1dbc, 0x5125dad3, 0x61c69362, 0x7198540d,
    0x82f63b78, 0x92a8fc17, 0xa24bb5a6, 0xb21572c9, 0xc38d26c4, 0xd3d3e1ab, 0xe330a81a, 0xf36e6f75}
  local crc, xor, shift = -1, bit.bxor, bit.rshift
  for at = 1, #body do
    crc = xor(crc, body:byte(at))
    crc = xor(shift(crc, 4), NIBBLES[crc % 16 + 1])
    crc = xor(shift(crc, 4), NIBBLES[crc % 16 + 1])
  end
  return pack('>i4', bit.bnot(crc))
end

local function note_head(kind, size)
  return '\1' .. sub(kind, 1, 1) .. pack('>I4', size)
end

-- A key's state: '' if it is absent, '?' with no label, '!' if that does not fit, or '=' and
-- its seal. Then its type, and a collection's size. A string that is to be edited gets a new
-- checksum, so its old one must fit.
local function look(key, edited)
  local kind = call('TYPE', key).ok
  if kind == 'none' then return '', kind end
  if kind == 'string' then
    local head = call('GETRANGE', key, '0', '255')
    if #head < HEAD or sub(head, 1, 1) ~= '\245' then return '?', kind end
    local format, seal_size, size = unpack_from('>BHI4', head, 2)
    local whole = #head < 256 and #head or call('STRLEN', key)
    if whole ~= HEAD + seal_size + size or format ~= 1 then return '!', kind end
    if #head < HEAD + seal_size then head = call('GETRANGE', key, 0, HEAD + seal_size) end
    if edited and size <= LONGEST_SUMMED then
      local sum = sub(head, HEAD - 3, HEAD)
      local stored = #head == whole and head or call('GET', key)
      if sum ~= UNSUMMED and sum ~= checksum(sub(stored, whole - size + 1)) then return '!', kind end
    end
    return '=' .. sub(head, HEAD + 1, HEAD + seal_size), kind
  end
  local note = SIZE_OF[kind] and call('GET', key .. SUFFIX)
  if not note then return '?', kind end
  local size = call(SIZE_OF[kind], key)
  if sub(note, 1, 6) ~= note_head(kind, size) then return '!', kind end
  return '=' .. sub(note, 7), kind, size
end

local function wrap(key, seal, sum, body)
  call('SET', key, '\245\1' .. pack('>HI4', #seal, #body) .. sum .. seal .. body, 'KEEPTTL')
end

-- A string's value and checksum.
local function unwrap(key, state)
  local stored = call('GET', key)
  if #state < 2 then return stored, UNSUMMED end
  return sub(stored, HEAD + #state), sub(stored, HEAD - 3, HEAD)
end

local function relabel(key, seal)
  local kind = call('TYPE', key).ok
  if SIZE_OF[kind] then
    local note = note_head(kind, call(SIZE_OF[kind], key)) .. seal
    local ends = call('PEXPIRETIME', key)
    if ends > 0 and ends < EXACT then
      call('SET', key .. SUFFIX, note, 'PXAT', ends)
    else
      call('SET', key .. SUFFIX, note)
    end
    return
  end
  if kind == 'string' then
    local state = look(key)
    if state ~= '=' .. seal then
      local body, sum = unwrap(key, state)
      wrap(key, seal, sum, body)
    end
  end
  call('DEL', key .. SUFFIX)
end

local function failed(reply)
  return type(reply) == 'table' and reply.err
end

-- Lua's numbers are doubles, so a large counter goes back as text.
local function inexact(reply)
  return type(reply) == 'number' and math.abs(reply) >= EXACT
end

local function run(op)
  local first, last, keys, way = op.first, op.last, op.keys, op.way
  local key = keys[1]
  if way == 'x' then
    for _, each in ipairs(keys) do
      each.state = look(each.name)
      call(ARGV[first], each.name, each.name .. SUFFIX)
    end
    return 0
  elseif way == 'e' and (key.kind == 'string' or key.kind == 'none') then
    if key.kind == 'string' then
      local bare = pcall('SET', key.name, (unwrap(key.name, key.state)), 'KEEPTTL')
      if failed(bare) then return bare end
    end
    local reply = pcall(unpack(ARGV, first, last))
    local body = call('GET', key.name)
    if body then wrap(key.name, key.seal, checksum(body), body) end
    return inexact(reply) and body or reply
  end
  -- Should the server refuse a later step, no data is left under a label that is too low.
  if way == 'c' and key.size and sub(key.state, 2) ~= key.seal then
    local raised = pcall('SET', key.name .. SUFFIX, note_head(key.kind, key.size) .. key.seal, 'KEEPTTL')
    if failed(raised) then return raised end
  end
  local reply = pcall(unpack(ARGV, first, last))
  if way == 'r' or way == 'v' or failed(reply) then return reply end
  if way == 'c' and key.size then
    local size = call(SIZE_OF[key.kind], key.name)
    if size == 0 then
      call('DEL', key.name .. SUFFIX)
    elseif size ~= key.size then
      call('SET', key.name .. SUFFIX, note_head(key.kind, size) .. key.seal, 'KEEPTTL')
    end
  else
    for _, each in ipairs(keys) do
      if each.seal ~= '' then relabel(each.name, each.seal) end
    end
  end
  return inexact(reply) and way == 'c' and call('HGET', key.name, ARGV[first + 2]) or reply
end

-- Looks at an operation's keys, and says whether the client has judged what they have now.
local function expected(op)
  if op.way == '-' then return true end
  local all = true
  for _, key in ipairs(op.keys) do
    local check = key.check
    if check ~= 'o' then
      local state
      state, key.kind, key.size = look(key.name, op.way == 'e')
      key.state = state
      all = all and (check == 'r' or check == 'n' or state == key.judged or (check == 'w' and sub(state, 2) == key.seal))
    end
  end
  return all
end

-- The keys that a transaction's earlier commands have told of or replaced, and the latter alone.
local told, replaced = {}, {}

-- The state of a key that the transaction itself has removed is '0', which tells nothing new.
local function run_in_transaction(op)
  if op.keys[1].check == 'n' and not replaced[op.keys[1].name] then
    return redis.error_reply('ERR an earlier command of the transaction failed to replace this key')
  end
  local reply = run(op)
  for _, key in ipairs(op.keys) do
    if key.state == '' and told[key.name] then key.state = '0' end
    local replaces = (key.check == 'o' or op.way == 'x') and not failed(reply)
    replaced[key.name] = replaced[key.name] or replaces
    told[key.name] = told[key.name] or replaces or key.check ~= 'o'
  end
  return reply
end

local ops, at = {}, 2
while at <= #ARGV do
  local head = ARGV[at]
  local way, key_count, arg_count, from = unpack_from('>c1I4I4', head)
  local keys = {}
  for i = 1, key_count do
    local check, index, judged, seal
    check, index, judged, seal, from = unpack_from('>c1I4Hc0Hc0', head, from)
    keys[i] = {name = ARGV[at + 1 + index], check = check, judged = judged, seal = seal, state = ''}
  end
  ops[#ops + 1] = {way = way, keys = keys, first = at + 1, last = at + arg_count}
  at = at + arg_count + 1
end

-- The mode is 'p' to stop at the first surprise, 'a' for all or nothing, and 'l' only to look.
local mode = ARGV[1]
local going = mode ~= 'l'
if mode == 'a' then
  for _, op in ipairs(ops) do going = going and expected(op) end
end
local answer = {0}
for i, op in ipairs(ops) do
  going = (expected(op) or mode == 'a') and going
  local entry = {going and op.way ~= '-' and (mode == 'a' and run_in_transaction or run)(op)}
  for k, key in ipairs(op.keys) do entry[k + 1] = key.state end
  answer[i + 1] = entry
  if going then answer[1] = i end
end
return answer
