package dev.pmesh.tidewell.fault;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.jna.LastErrorException;
import com.sun.jna.Memory;
import com.sun.jna.NativeLong;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Delays the packets that carry one firewall mark: they are routed into a TUN device, and this
 * process writes each back later. Unlike netem, TUN is also in the small kernels of virtual
 * machines. It lasts as long as the run's network namespace, so that no packet in it is lost at a
 * fault's end.
 */
final class DelayLine {
  private static final NativeLong TUNSETIFF = new NativeLong(0x400454CAL);
  private static final short IFF_TUN_NO_PI_MULTI_QUEUE = 0x1101;

  /** Each has threads of its own. The kernel keeps a connection to one, and so in order. */
  private static final int QUEUES = 4;

  private static final int IFREQ_BYTES = 40;
  private static final int IFNAMSIZ = 16;
  private static final int MTU = 65_535;

  /** Beyond this it drops packets, as a router with a full buffer does. */
  private static final int MOST_BYTES_HELD = 64 << 20;

  private final Libc libc = Libc.load();
  private final ScheduledExecutorService later = Executors.newSingleThreadScheduledExecutor();
  private final Semaphore room = new Semaphore(MOST_BYTES_HELD);
  private final long delayMicros;
  private final int device;

  private DelayLine(String name, long delayMicros) {
    this.delayMicros = delayMicros;
    this.device = libc.open("/dev/net/tun", Libc.O_RDWR_CLOEXEC);
    ByteBuffer request = ByteBuffer.allocate(IFREQ_BYTES).order(ByteOrder.nativeOrder());
    request.put(name.getBytes(US_ASCII)).putShort(IFNAMSIZ, IFF_TUN_NO_PI_MULTI_QUEUE);
    libc.ioctl(device, TUNSETIFF, request.array());
  }

  /** Lets a mark's route be looked up before loopback's own. Call it once. */
  static void makeRoomForRules() {
    Tool.feed("rule add pref 100 lookup local\nrule del pref 0\n", "ip", "-batch", "-");
  }

  static void open(int mark, double delayMillis) {
    String name = "slow" + mark;
    try {
      List<DelayLine> queues =
          Stream.generate(() -> new DelayLine(name, Math.round(delayMillis * 1000)))
              .limit(QUEUES)
              .toList();
      Path settings = Path.of("/proc/sys/net/ipv4/conf");
      Files.writeString(settings.resolve(name + "/accept_local"), "1");
      Files.writeString(settings.resolve(name + "/route_localnet"), "1");
      Files.writeString(settings.resolve(name + "/rp_filter"), "0");
      Files.writeString(settings.resolve("all/rp_filter"), "0");
      Tool.run("ip", "link", "set", name, "up", "mtu", "" + MTU, "txqueuelen", "10000");
      Tool.run("ip", "route", "add", "default", "dev", name, "table", "" + mark);
      Tool.run("ip", "rule", "add", "pref", "10", "fwmark", "" + mark, "lookup", "" + mark);
      queues.forEach(queue -> new Thread(queue::relay, name).start());
    } catch (LastErrorException | IOException e) {
      throw new CannotInject("a delay needs a TUN device: " + e.getMessage());
    }
  }

  private void relay() {
    Memory buffer = new Memory(MTU);
    while (true) {
      int length = libc.read(device, buffer, new NativeLong(MTU)).intValue();
      if (length > 0 && room.tryAcquire(length)) {
        byte[] packet = buffer.getByteArray(0, length);
        var unused = later.schedule(() -> release(packet), delayMicros, TimeUnit.MICROSECONDS);
      }
    }
  }

  private void release(byte[] packet) {
    libc.write(device, packet, new NativeLong(packet.length));
    room.release(packet.length);
  }
}
