# Event ids are a decimal counter.
id_format: sequential
