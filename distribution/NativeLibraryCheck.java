import com.github.luben.zstd.Zstd;
import com.nivaro.velocity.storage.checkpoint.V010Migration;
import net.jpountz.lz4.LZ4Factory;
import org.rocksdb.RocksDB;
import org.xerial.snappy.Snappy;

/** Fails unless the class path has the migration, working native libraries, and their counterparts for the other processor. */
void main() throws IOException {
    ServiceLoader.load(V010Migration.class).findFirst().orElseThrow();
    RocksDB.loadLibrary();
    byte[] input = new byte[100];
    Zstd.compress(input);
    Snappy.compress(input);
    LZ4Factory.nativeInstance().fastCompressor().compress(input);

    String jarPath = RocksDB.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    try (var jar = new JarFile(jarPath)) {
        List<String> names = jar.stream().map(JarEntry::getName).filter(name -> name.endsWith(".so")).toList();
        long aarch64Count = names.stream().filter(name -> name.contains("aarch64")).count();
        if (names.size() != 8 || aarch64Count != 4) {
            throw new IllegalStateException("%s has %s; expected 4 libraries for 2 processors".formatted(jarPath, names));
        }
    }
}
