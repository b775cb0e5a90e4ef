package dev.pmesh.redis.internal;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a command with keys does to them. One that is not in this table cannot be traced.
 *
 * @param mayRemove whether a key that it writes may vanish by it, now or later
 */
record Command(Way way, Keys keys, boolean mayRemove) {
  enum Way {
    /** Reads strings, whose seals come with them. */
    GET('r'),
    READ('r'),
    /** Writes whole strings, whatever the keys had. */
    SET('v'),
    /** Writes or removes whole strings, by what the keys had. */
    SWAP('v'),
    /** Changes a part of a string. */
    EDIT('e'),
    /** Changes one collection. */
    CHANGE('c'),
    /** Changes when a key expires. */
    EXPIRE('m'),
    /** Changes keys by what others have. */
    MOVE('m'),
    DELETE('x');

    /** Its letter in the script. */
    final byte code;

    Way(char code) {
      this.code = (byte) code;
    }
  }

  /** Which arguments are keys. */
  enum Keys {
    FIRST,
    ALL,
    /** Every other one, each before its value. */
    PAIRS,
    /** The first two, which are both changed. */
    TWO,
    /** The first is changed, and the second replaced. */
    RENAME,
    /** The first is read, and the second changed. */
    COPY,
    /** The first is replaced, and the second read. */
    INTO_FROM,
    /** The first is replaced, and all others are read. */
    INTO_ALL,
    /** A number, and so many keys. */
    COUNTED,
    /** The first is replaced. A number follows, and so many keys that are read. */
    INTO_COUNTED
  }

  private static final Map<String, Command> TABLE = new HashMap<>();

  static {
    add(Way.GET, Keys.FIRST, false, "GET STRLEN GETRANGE");
    add(Way.GET, Keys.ALL, false, "MGET");
    add(Way.SET, Keys.FIRST, false, "SET");
    add(Way.SET, Keys.FIRST, true, "SETEX PSETEX");
    add(Way.SET, Keys.PAIRS, false, "MSET");
    add(Way.SWAP, Keys.FIRST, false, "SETNX GETSET");
    add(Way.SWAP, Keys.FIRST, true, "GETDEL");
    add(Way.SWAP, Keys.PAIRS, false, "MSETNX");
    add(Way.EDIT, Keys.FIRST, false, "INCR INCRBY INCRBYFLOAT DECR DECRBY APPEND SETRANGE");
    add(Way.DELETE, Keys.ALL, true, "DEL UNLINK");
    add(Way.EXPIRE, Keys.FIRST, true, "EXPIRE PEXPIRE EXPIREAT PEXPIREAT GETEX");
    add(Way.EXPIRE, Keys.FIRST, false, "PERSIST");
    add(
        Way.READ,
        Keys.FIRST,
        false,
        """
        TYPE TTL PTTL EXPIRETIME PEXPIRETIME
        HGET HMGET HGETALL HKEYS HVALS HLEN HEXISTS HSTRLEN HRANDFIELD HSCAN
        LRANGE LINDEX LLEN LPOS
        SMEMBERS SISMEMBER SMISMEMBER SCARD SRANDMEMBER SSCAN
        ZRANGE ZREVRANGE ZRANGEBYSCORE ZREVRANGEBYSCORE ZRANGEBYLEX ZREVRANGEBYLEX ZSCORE ZMSCORE
        ZRANK ZREVRANK ZCARD ZCOUNT ZLEXCOUNT ZRANDMEMBER ZSCAN GEODIST GEOSEARCH
        """);
    add(Way.READ, Keys.ALL, false, "EXISTS TOUCH SUNION SINTER SDIFF");
    add(Way.READ, Keys.COUNTED, false, "SINTERCARD ZUNION ZINTER ZDIFF ZINTERCARD");
    add(
        Way.CHANGE,
        Keys.FIRST,
        false,
        """
        HSET HMSET HSETNX HINCRBY HINCRBYFLOAT LPUSH RPUSH LPUSHX RPUSHX LSET LINSERT
        SADD ZADD ZINCRBY GEOADD
        """);
    add(
        Way.CHANGE,
        Keys.FIRST,
        true,
        """
        HDEL LPOP RPOP LREM LTRIM SREM SPOP
        ZREM ZPOPMIN ZPOPMAX ZREMRANGEBYRANK ZREMRANGEBYSCORE ZREMRANGEBYLEX
        """);
    add(Way.MOVE, Keys.TWO, true, "RENAMENX LMOVE RPOPLPUSH SMOVE");
    add(Way.MOVE, Keys.RENAME, true, "RENAME");
    add(Way.MOVE, Keys.COPY, true, "COPY");
    add(Way.MOVE, Keys.INTO_FROM, true, "ZRANGESTORE");
    add(Way.MOVE, Keys.INTO_ALL, true, "SUNIONSTORE SINTERSTORE SDIFFSTORE");
    add(Way.MOVE, Keys.INTO_COUNTED, true, "ZUNIONSTORE ZINTERSTORE ZDIFFSTORE");
  }

  private static void add(Way way, Keys keys, boolean mayRemove, String names) {
    names
        .lines()
        .flatMap(line -> Arrays.stream(line.split(" ")))
        .forEach(name -> TABLE.put(name, new Command(way, keys, mayRemove)));
  }

  static @Nullable Command named(String name) {
    return TABLE.get(name);
  }
}
